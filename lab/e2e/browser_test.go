//go:build e2e && slow

package e2e

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	sdkmath "cosmossdk.io/math"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/overview"
	"example.org/changeover/internal/wait"
	"example.org/changeover/operator/dashboard/web"
	"example.org/changeover/x/changeover/types"
)

// With SCREENSHOTS set to a folder, these tests leave pictures there for a person to look at.

func TestABrowserFollowsARehearsalAndReadsItsReport(t *testing.T) {
	t.Parallel()
	out := outDir(t)
	run := tool(t, "rehearse", scenarioFile(t, `
name = "browser"
[[faults]]
at = "planned"
do = "pause"
who = "new:rank:2..3"
for = "25s"
[[faults]]
at = "handoff+10s"
do = "kill"
who = "old:all"`), "--out", out)
	rehearsal := openPage(t, startAndFindAddress(t, run))
	served := openPage(t, startAndFindAddress(t, tool(t, "serve", "--rehearsal", out, "--listen", "localhost:0")))

	rehearsal.await(`text("#headline").includes("The gate needs more than two-thirds") && count(".new .members [data-state=ready]") == 3`)
	rehearsal.holds(`text(".new .members li").includes("new1") && text(".new .members li").includes("missing")`)
	rehearsal.holds(`count(".old .members li") == 4 && count("#nodes li") == 5 && count("#links li") == 3`)
	rehearsal.photograph("live-waiting")
	requireSwitched := func(page *tab, name string) {
		page.await(`text("#steps .current") == "switched" && text("#links h2").includes("3 of 3") && count(".old .members [data-state=retired]") == 4`)
		page.await(`Plots.charts.every((chart) => chart.plot.data[1].length > 10 && painted(chart))`)
		page.photograph(name)
	}
	requireSwitched(rehearsal, "live-switched")
	requireSwitched(served, "served-switched")
	require.NoError(t, run.Wait())
	served.await(`text("#badge") == "Out of date"`)
	served.requireNoComplaint()
	rehearsal.await(`text("#badge") == "Not live"`)

	report := openPage(t, "file://"+filepath.Join(out, "report.html"))
	report.await(`text("#badge") == "Passed" && Plots.charts.every(painted)`)
	report.holds(`count("#promises summary .kept") == count("#promises summary") && count("#promises summary") > 4`)
	report.holds(`saved.plots.faults.length == 2 && count("#faults tr") == 2 && count(".new .members [data-state=ready]") == 5`)
	report.photograph("report")
	report.requireZoom()
	report.requireNoComplaint()
	require.Len(t, report.requests, 1, "it must need no other file")
}

func TestABrowserShowsAListsMissedBlocksAndPay(t *testing.T) {
	t.Parallel()
	out := outDir(t)
	run := tool(t, "rehearse", scenarioFile(t, `
chain = { validators = 1, state = "1MB", accounts = 100 }
hub = { validators = 4, power = "equal" }
links.chains = 0
plan.route = ["list"]
load = { rate = 5, cross_chain = 0, before = "1s", after = "1h" }
[[faults]]
at = "handoff+3s"
do = "kill"
who = "new:rank:4..4"`), "--out", out)
	address := startAndFindAddress(t, run)
	t.Cleanup(func() { _ = run.Wait() })
	page := openPage(t, address)

	const figure = `const figure = (row, column) => parseInt(all("#signers tbody tr")[row]?.cells[column].textContent.replaceAll(",", ""));`
	const silent = `count("#signers tbody tr") == 4 && text("#signers tbody td") == "new3silent"`
	page.await(figure + silent + ` && figure(0, 2) >= 8`)
	// The others may have missed any number of blocks at the handoff. Once it is dead each block needs all three, so they miss no more.
	page.await(figure + silent + ` && [1, 2, 3].every((row) => figure(row, 2) < figure(0, 2) && figure(row, 3) > (figure(0, 3) || 0))`)
	page.holds(`/Settles in(20d 23h|21d)/.test(text("#tiles")) && text("#tiles").includes("Who governsStakers")`)
	page.photograph("live-list")
	page.requireNoComplaint()
}

// The picture is made up, since 180 validators do not fit on one machine. All that draws it is real.
func TestABrowserShows180Validators(t *testing.T) {
	t.Parallel()
	const hostile = `</script><img src=x onerror="document.title='owned'">`
	zipf := func(count int, prefix string, standing func(rank int) overview.Standing) overview.Set {
		validators := []overview.Validator{{Name: hostile, Power: 1, State: standing(1)}}
		for rank := 1; rank < count; rank++ {
			validators = append(validators, overview.Validator{Name: fmt.Sprint(prefix, rank), Power: int64(1e6 / math.Pow(float64(rank), 0.9)), State: standing(rank)})
		}
		return overview.NewSet(validators)
	}
	now := time.Now()
	p := &overview.Picture{
		Chain: "larkspur-1", Height: 4_616_678, BlockTime: now, Taken: now, Phase: handoff.AwaitingReadiness, Plan: &overview.Plan{ID: 1, Source: "provider"},
		Old: zipf(80, "old", func(rank int) overview.Standing { return pick(rank%11 == 0, overview.Silent, overview.Signing) }),
		New: zipf(180, "hub", func(rank int) overview.Standing { return pick(rank%5 == 0, overview.Missing, overview.Ready) }),
	}
	p.Gate = &overview.Gate{Reason: "ready power is below the margin, and may still rise", Margin: p.New.Total * 95 / 100, PatienceEnds: now.Add(time.Minute)}
	for i := range 180 {
		p.Nodes = append(p.Nodes, overview.Node{Name: fmt.Sprint("new", i), Stage: pick(i%5 == 0, overview.Joining, overview.NodeReady), Fetched: int64(i), Total: 180})
	}
	for i := range 40 {
		client := overview.Client{Height: p.Height - int64(i), Expires: now.Add(pick(i == 7, time.Hour, 300*time.Hour)), TrustingPeriod: 336 * time.Hour, ID: "07-tendermint-3"}
		p.Links = append(p.Links, overview.Link{Chain: fmt.Sprintf("link%d-1", i), Ours: client, Theirs: &client, TheirID: client.ID, Watched: true}.Judged(p))
	}

	view := web.ViewOf(p)
	view.Signers = web.SignersOf(p, []types.Signer{{Name: hostile, Address: "unknown", Power: 1, Paid: sdk.Coins{{Denom: hostile, Amount: sdkmath.NewInt(1e18)}}}})
	large := openView(t, hostile, view)
	large.await(`count(".new .members li") == 180 && count(".old .power span") == 80 && count("#links li") == 40`)
	large.holds(`count("img") == 0 && text(".new .members li").startsWith("hub5") && text("#links li").includes("link7-1")`)
	large.holds(fmt.Sprintf(`Math.abs(width(".new .power [data-state=ready]") / width(".new .power") - %f) < 0.005`, p.New.Share(p.New.Present)))
	large.photograph("180")
	large.requireNoComplaint()
}

// On a steady chain every line is level, and the typical wait, to the second, is also the slowest.
func TestABrowserShowsLinesThatCoincide(t *testing.T) {
	t.Parallel()
	now := time.Now()
	view := web.ViewOf(&overview.Picture{Chain: "larkspur-1", BlockTime: now, Taken: now})
	var level web.Series
	for i := range 60 {
		level.Add(now.Add(time.Duration(i)*time.Second), 1)
	}
	view.Plots = &web.Plots{Slowest: level, Typical: level, Gap: level, Rate: level, Synced: level, Ready: level, Signing: level}

	steady := openView(t, "steady", view)
	steady.photograph("steady")
	steady.await(`Plots.charts.every(painted)`)
	steady.requireNoComplaint()

	// With only heartbeats there is no wait to plot, and links that are not yet read are not said to be none.
	view.Plots.Slowest, view.Plots.Typical = web.Series{}, web.Series{}
	idle := openView(t, "idle", view)
	idle.await(`count("#plots .card:not([hidden])") == 3 && Plots.charts.slice(1).every(painted) && !text("#tiles").includes("0 of 0")`)
	idle.photograph("idle")
	idle.requireNoComplaint()
}

func openView(t *testing.T, title string, view web.View) *tab {
	t.Helper()
	var page bytes.Buffer
	require.NoError(t, web.WritePage(&page, title, &view, ""))
	path := filepath.Join(t.TempDir(), "page.html")
	require.NoError(t, os.WriteFile(path, page.Bytes(), 0o600))
	return openPage(t, "file://"+path)
}

func pick[T any](first bool, a, b T) T {
	if first {
		return a
	}
	return b
}

// startAndFindAddress returns the first address that a command prints.
func startAndFindAddress(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	cmd.Stdout, cmd.Stderr = writer, writer
	require.NoError(t, cmd.Start())
	require.NoError(t, writer.Close())
	var said strings.Builder
	for lines := bufio.NewScanner(io.TeeReader(reader, &said)); lines.Scan(); {
		if address := regexp.MustCompile(`http://\S+`).FindString(lines.Text()); address != "" {
			go func() { _, _ = io.Copy(io.Discard, reader) }()
			return address
		}
	}
	require.FailNow(t, "it printed no address", said.String())
	return ""
}

type tab struct {
	t   *testing.T
	ctx context.Context

	mu                   sync.Mutex
	requests, complaints []string
}

// helpers are in scope in every condition.
const helpers = `
const all = (selector) => [...document.querySelectorAll(selector)];
const count = (selector) => all(selector).length;
const text = (selector) => all(selector)[0]?.textContent ?? "";
const width = (selector) => all(selector).reduce((sum, e) => sum + e.getBoundingClientRect().width, 0);
// Axes and grids are grey. Only a line has colour.
const painted = ({ plot: { ctx } }) => ctx.getImageData(0, 0, ctx.canvas.width, ctx.canvas.height).data
	.some((red, i, data) => i % 4 == 0 && data[i + 3] > 200 && data[i + 2] - red > 80);
`

func openPage(t *testing.T, address string) *tab {
	t.Helper()
	ctx, stop := context.WithTimeout(context.Background(), 5*time.Minute)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.WSURLReadTimeout(2*time.Minute))...)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewContext(ctx)
	t.Cleanup(stop)
	page := &tab{t: t, ctx: ctx}
	require.NoError(t, chromedp.Listen(ctx, func(event any) {
		page.mu.Lock()
		defer page.mu.Unlock()
		switch event := event.(type) {
		case *network.EventRequestWillBeSent:
			if !strings.HasPrefix(event.Request.URL, "data:") {
				page.requests = append(page.requests, event.Request.URL)
			}
		case *runtime.EventExceptionThrown:
			page.complaints = append(page.complaints, fmt.Sprint(event.ExceptionDetails.Text, event.ExceptionDetails.Exception))
		case *log.EventEntryAdded:
			if event.Entry.Level == log.EntryLevelError {
				page.complaints = append(page.complaints, event.Entry.Text)
			}
		}
	}))
	page.do(chromedp.EmulateViewport(1280, 800), chromedp.Navigate(address))
	return page
}

func (p *tab) do(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, actions...))
}

func (p *tab) is(condition string) bool {
	p.t.Helper()
	holds, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool]("{"+helpers+condition+"}"))
	require.NoError(p.t, err, condition)
	return holds
}

func (p *tab) holds(condition string) {
	p.t.Helper()
	require.True(p.t, p.is(condition), condition)
}

func (p *tab) await(condition string) {
	p.t.Helper()
	for !p.is(condition) {
		require.NoError(p.t, wait.For(p.ctx, 200*time.Millisecond), condition)
	}
}

func (p *tab) requireNoComplaint() {
	p.t.Helper()
	p.mu.Lock()
	defer p.mu.Unlock()
	require.Empty(p.t, p.complaints)
}

// requireZoom drags across the first plot, and expects the last to follow.
func (p *tab) requireZoom() {
	p.t.Helper()
	const shown = `(Plots.charts.at(-1).plot.scales.x.max - Plots.charts.at(-1).plot.scales.x.min)`
	middle, err := chromedp.Run(p.ctx, chromedp.Evaluate[struct{ X, Y, Shown float64 }](`{ const r = document.querySelector(".u-over").getBoundingClientRect(); ({X: r.x + r.width/2, Y: r.y + r.height/2, Shown: `+shown+`}) }`))
	require.NoError(p.t, err)
	p.do(
		chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, middle.X, middle.Y),
		chromedp.MouseEvent(input.DispatchMouseEventTypeMousePressed, middle.X, middle.Y, chromedp.ButtonLeft),
		chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, middle.X+100, middle.Y, chromedp.ButtonLeft),
		chromedp.MouseEvent(input.DispatchMouseEventTypeMouseReleased, middle.X+100, middle.Y, chromedp.ButtonLeft),
	)
	p.await(fmt.Sprintf("%s < %f / 5", shown, middle.Shown))
	p.do(chromedp.MouseClickXY(middle.X, middle.Y, chromedp.ClickCount(2)))
	p.await(fmt.Sprintf("%s > %f - 1", shown, middle.Shown))
}

// photograph also requires that nothing spills sideways, on a phone or on a desk.
func (p *tab) photograph(name string) {
	p.t.Helper()
	for _, screen := range []struct {
		name, scheme string
		width        int64
	}{{"-phone", "light", 390}, {"-dark", "dark", 1280}, {"", "light", 1280}} {
		p.do(chromedp.EmulateViewport(screen.width, 800))
		_, err := chromedp.Call(p.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: screen.scheme}}})
		require.NoError(p.t, err)
		p.await(`document.documentElement.scrollWidth <= innerWidth && all(".uplot").every((u) => Math.abs(u.offsetWidth - u.parentNode.clientWidth) < 2)`)
		if dir := os.Getenv("SCREENSHOTS"); dir != "" {
			picture, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
			require.NoError(p.t, err)
			require.NoError(p.t, os.WriteFile(filepath.Join(dir, name+screen.name+".png"), picture, 0o600))
		}
	}
}
