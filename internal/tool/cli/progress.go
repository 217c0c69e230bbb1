package cli

import (
	"os"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/tallyway/tallylog/internal/tool/lineio"
)

// progress is a bar on standard error. A nil one shows nothing.
type progress struct {
	display *mpb.Progress
	bar     *mpb.Bar
}

// newProgress returns nil unless the total is known, someone is watching, and the
// command's data will not be printed over the bar.
func newProgress(label string, total int64, printsData bool) *progress {
	if total <= 0 || !lineio.IsTerminal(os.Stderr) || printsData && lineio.IsTerminal(os.Stdout) {
		return nil
	}
	display := mpb.New(mpb.WithOutput(os.Stderr), mpb.WithWidth(40))
	return &progress{display, display.AddBar(total,
		mpb.BarRemoveOnComplete(),
		mpb.PrependDecorators(decor.Name(label, decor.WCSyncSpaceR), decor.Percentage()),
		mpb.AppendDecorators(decor.AverageETA(decor.ET_STYLE_GO)))}
}

func (p *progress) add(n int) {
	if p != nil {
		p.bar.IncrBy(n)
	}
}

// set is for work whose total may change.
func (p *progress) set(done, total int64) {
	if p != nil && total > 0 {
		p.bar.SetCurrent(min(percent*done/total, percent-1))
	}
}

// percent is the total of a bar that is moved by set.
const percent = 100

// Write counts bytes.
func (p *progress) Write(b []byte) (int, error) {
	p.add(len(b))
	return len(b), nil
}

func (p *progress) finish() {
	if p != nil {
		p.bar.Abort(true)
		p.display.Wait()
	}
}
