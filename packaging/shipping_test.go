//go:build shipping

// The tag shipping tests the release build (gain not measured). It is off, since it is slow and needs
// Debian's tools. Turn it on after a change to packaging. See "Shipping" in journal/decisions/monitoring.md.

package packaging

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/tool/devnet/devnettest"
)

// jobTimeout bounds a job that must end. It is no measure of speed.
const jobTimeout = 3 * time.Minute

// shell runs scripts in a scratch folder, with $CHECKOUT set.
type shell struct {
	t   *testing.T
	dir string
	env []string
}

func newShell(t *testing.T) *shell {
	checkout, err := filepath.Abs("..")
	if err != nil {
		t.Fatal(err)
	}
	return &shell{t, t.TempDir(), append(os.Environ(), "CHECKOUT="+checkout)}
}

func (s *shell) set(name string, value any) { s.env = append(s.env, fmt.Sprint(name, "=", value)) }

func (s *shell) run(ctx context.Context, script string) string {
	s.t.Helper()
	var stderr strings.Builder
	cmd := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script)
	cmd.Dir, cmd.Env, cmd.Stderr = s.dir, s.env, &stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	stdout, err := cmd.Output()
	if err != nil {
		s.t.Fatalf("%s: %v\n%s\n%s", script, err, stdout, &stderr)
	}
	return strings.TrimSpace(string(stdout))
}

func (s *shell) do(script string) string {
	s.t.Helper()
	return s.run(s.t.Context(), script)
}

// job runs a script of testdata with the tallylog in the folder bin.
func (s *shell) job(name, bin string) {
	s.t.Helper()
	s.set("PORT", devnettest.Ports(s.t))
	ctx, cancel := context.WithTimeout(s.t.Context(), jobTimeout)
	defer cancel()
	s.run(ctx, fmt.Sprintf(`PATH=$PWD/%s:$PATH; cd "$(mktemp -d job-XXXX)"; bash "$CHECKOUT/packaging/testdata/%s"`, bin, name))
}

func (s *shell) wantVersion(bin string) {
	s.t.Helper()
	want := regexp.MustCompile(`(?s)^tallylog +v\d+\.\d+\.\d+.*wire format +\S.*disk format +\d.*cluster file format +\d`)
	if got := s.do(bin + "/tallylog version"); !want.MatchString(got) {
		s.t.Errorf("version shows no build, or no formats:\n%s", got)
	}
}

func TestRelease(t *testing.T) {
	release := newShell(t)
	// Go stamps no version in a git worktree, so there the test builds a clone of what is committed.
	release.do(`test -d "$CHECKOUT/.git" || { git clone -q "$CHECKOUT" clone; CHECKOUT=clone; }
		"$CHECKOUT/packaging/release.sh" . && shasum -c SHA256SUMS`)
	with := func(t *testing.T) *shell {
		s := newShell(t)
		s.set("DIST", release.dir)
		s.set("ARCH", runtime.GOARCH)
		s.set("ROOT", filepath.Join(s.dir, "root"))
		return s
	}

	t.Run("archives", func(t *testing.T) {
		s := with(t)
		for _, system := range []string{"linux", "darwin"} {
			for _, arch := range []string{"amd64", "arm64"} {
				s.set("TARGET", system+"_"+arch)
				built := s.do(`mkdir $TARGET; tar -xzf "$DIST"/*_$TARGET.tar.gz -C $TARGET --strip-components 1; go version -m $TARGET/tallylog`)
				for _, want := range []string{"GOOS=" + system, "GOARCH=" + arch, "CGO_ENABLED=0"} {
					if !strings.Contains(built, want) {
						t.Errorf("the archive for %s/%s was not built with %s", system, arch, want)
					}
				}
			}
		}
		s.wantVersion("linux_$ARCH")
		s.job("main-job.sh", "linux_$ARCH")
	})

	t.Run("image", func(t *testing.T) {
		// The chart's tag must find each architecture's own program.
		with(t).do(`tag=$(tar -xzOf "$DIST"/tallylog-*.tgz tallylog/Chart.yaml | sed -n 's/^appVersion: //p')
			for arch in amd64 arm64; do
				skopeo --insecure-policy --override-arch $arch copy "oci-archive:$(echo "$DIST"/*.oci.tar):${tag:?}" oci:image:$arch
				umoci raw unpack --rootless --image image:$arch $arch
				tar -xzOf "$DIST"/*_linux_$arch.tar.gz --wildcards '*/tallylog' | cmp - $arch/usr/bin/tallylog
			done`)
	})

	t.Run("package", func(t *testing.T) {
		s := with(t)
		s.do(`dpkg-deb --raw-extract "$DIST"/*_linux_$ARCH.deb root; test -s root/usr/share/doc/tallylog/monitoring/alerts.yml`)
		s.do(`lintian --fail-on error --suppress-tags statically-linked-binary "$DIST"/*_linux_$ARCH.deb`)
		if os.Geteuid() == 0 { // only root can give folders away
			s.do(`mkdir root/etc; DPKG_ROOT=$ROOT root/DEBIAN/postinst configure`)
			if got, want := s.do(`stat -c %a:%u root/var/lib/tallylog`), s.do(`awk -F: '/^tallylog-broker:/ { print "700:" $3 }' root/etc/passwd`); got != want {
				t.Errorf("the data folder's mode and owner are %s, want %s", got, want)
			}
		}
		for _, unit := range []string{"tallylog-broker.service", "tallylog-store.service", "tallylog-relay.service", "tallylog-kafka.service"} {
			// The threshold is in tenths of systemd's exposure score, which runs from 0 to 10.
			s.do(`systemd-analyze security --offline=yes --threshold=20 --root="$ROOT" ` + unit)
		}
		s.wantVersion("root/usr/bin")
		s.job("main-job.sh", "root/usr/bin")
		s.job("services.sh", "root/usr/bin")
	})
}

func TestGoInstallFromAClone(t *testing.T) {
	s := newShell(t)
	s.do(`git clone -q "$CHECKOUT" clone; GOBIN=$PWD/bin go install -C clone -trimpath -buildvcs=true ./cmd/tallylog; rm -rf clone`)
	s.wantVersion("bin")
	s.job("main-job.sh", "bin")
}

func TestAUsersModuleBuildsAgainstAGitURL(t *testing.T) {
	s := newShell(t)
	s.set("GOPRIVATE", "github.com/tallyway/tallylog")
	s.set("GIT_ALLOW_PROTOCOL", "file")
	s.set("GIT_CONFIG_GLOBAL", filepath.Join(s.dir, "gitconfig"))
	s.do(`
		git clone -q --bare "$CHECKOUT" tallylog.git
		git config --global url."file://$PWD/tallylog.git".insteadOf https://github.com/tallyway/tallylog
		cp -R "$CHECKOUT/packaging/testdata/user" . && cd user
		go mod init example.com/settle
		go get github.com/tallyway/tallylog/tallytest@"$(git -C ../tallylog.git rev-parse HEAD)"
		go test -trimpath -timeout 3m .`)
}
