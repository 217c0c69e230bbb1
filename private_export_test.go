package tallylog

import "time"

// RefutedPause follows a question about a version that a writer made up.
const RefutedPause = refutedPause

// PauseForAnHour makes that pause so long that no test outlasts it.
func (c *Client) PauseForAnHour() {
	for _, turn := range c.doubts {
		last := <-turn
		last.pause = time.Hour
		turn <- last
	}
}
