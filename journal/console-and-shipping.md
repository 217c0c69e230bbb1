# The console, and how it ships

## Who asks the cluster

Describing a group is an ordered request: every broker verifies and executes it. Three ways to feed the page:

| Way | Why not, or why |
|---|---|
| Each visitor's refresh asks the cluster | Ten open tabs in an incident would cost ten times the requests, just when the cluster is short of them; and charts would start empty in each tab |
| Scrape the brokers' metrics | They are each broker's own word, on loopback, and no member should have to open them to another |
| One watcher, and visitors read its memory | Chosen. Load is fixed, and a new tab gets ten minutes of chart at once |

A cluster may have 256 groups, so the watcher keeps 8, dropping the one shown longest ago. None of the losing ways was built or measured.

Brokers, evidence, the configuration, lanes and history are asked in separate rounds. `Status` needs no quorum and the rest do, so one round would blank the brokers exactly when someone needs to see which are down. The browser test stops two of four brokers to hold that.

History has no cursor that advances while nothing happens: resuming after the last entry's height would search ever more commits in a quiet group. So each read starts at a time, and replaces the entries from that time on. A property test cuts reads off at random and checks that none is lost or doubled.

With 7 brokers, 512 lanes, about 42 workers and 3,000 to 7,500 events/s, on a shared and overloaded machine, the console used 4 s of CPU in 247 s and 165 MiB resident, and one view was 97 KB. It was not measured at full load.

## Text that members chose

Escaping by hand fails at the one place that forgets. The page builds nodes instead, and its policy requires Trusted Types while allowing no policy, so `innerHTML` throws; the browser test checks that it does. Inline styles are forbidden too, so colours are set through CSS custom properties.

There is no login. A token in the URL would also keep out the machine's other users, but it breaks links from runbooks, and the page shows no payload. Against other sites there are two checks: the Host header (rebinding) and `Sec-Fetch-Site`.

## What looking at it changed

- The first screenshot said "Healthy" from the brokers alone, and would have said so with every lane late. The verdict now counts late lanes.
- The age chart saw-tooths between 0 and 0.5 s under steady load, since the group keeps ages to half a second. That is why the map's first step is 1 s, and the docs say so.

`docs/console.png` is of a lab run with a forging broker, 20 joins and 20 departures a minute and two bursts, plus one extra worker written to reject some events and then fail for 10 s.

## Shipping

nfpm and a 40-line script, not goreleaser: all that was needed beyond `go build` and `tar` was the `.deb`. The version comes from Go's own stamp of the git tag, so `go install` and the release agree with no linker flags.

The package restarts nothing on upgrade, against Debian's habit. Unattended upgrades at three members in one minute would take the quorum away.

No test machine runs systemd as its init, so the units are checked by `systemd-analyze security` and by running their command lines. It scores the broker 1.4 of 10. The sandbox itself has never confined a running broker; the nearest check was one `strace` of `dev` carrying 1,000 events, whose 62 kinds of system call are all inside the filter.

Running the install page's steps found a real fault: `setup finish` opened `ca.key` without using it, so the broker's machine would have needed the one key that the docs say to keep off it.
