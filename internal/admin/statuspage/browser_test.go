package statuspage

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/verify/testsize"
)

var screenshotDirectory = flag.String("screenshots", "", "Directory in which to save the screenshots of the browser tests.")

type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) browser {
	testsize.SkipIfShort(t)
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	t.Cleanup(cancel)
	// The defaults are headless, use a new profile, and disable the sandbox only for root.
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.StartTimeout(2*time.Minute))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return browser{t, ctx}
}

func (b browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, actions...); err != nil {
		b.t.Fatal(err)
	}
}

// waitUntilEqual waits until the JavaScript expression, as text, is expected.
func (b browser) waitUntilEqual(expression string, expected any) {
	b.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		// An error is expected while a navigation is in progress.
		actual, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
		if err == nil && actual == fmt.Sprint(expected) {
			return
		}
		if time.Now().After(deadline) {
			b.t.Fatalf("%s is %q with error %v, expected %v", expression, actual, err, expected)
		}
	}
}

func (b browser) expectCount(selector string, expected int) {
	b.t.Helper()
	b.waitUntilEqual(fmt.Sprintf("document.querySelectorAll(%q).length", selector), expected)
}

// checkLayout expects no horizontal scrolling and no outside request, and saves a screenshot.
func (b browser) checkLayout(name string) {
	b.t.Helper()
	b.waitUntilEqual("document.documentElement.scrollWidth <= innerWidth", true)
	b.waitUntilEqual(`performance.getEntriesByType("resource").filter(entry => new URL(entry.name).origin != location.origin).length`, 0)
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		if err := errors.Join(err, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o600)); err != nil {
			b.t.Fatal(err)
		}
	}
}

// checkNarrowLayout expects the problems on the first screen, unbroken names, whole plots, and a tapped tile's details in view.
func (b browser) checkNarrowLayout() {
	b.t.Helper()
	b.waitUntilEqual(`document.querySelector("#problems").getBoundingClientRect().bottom + scrollY < innerHeight`, true)
	b.waitUntilEqual(`[...document.querySelectorAll("#problems a")].every(link => link.getBoundingClientRect().height < 20)`, true)
	b.waitUntilEqual(`(box => box.width > 300 && box.right <= innerWidth)(document.querySelector(".narrow svg").getBoundingClientRect())`, true)
	b.runActions(chromedp.Click(chromedp.CSS(".tile.ready")))
	b.waitUntilEqual(`document.querySelector("#selected h2 span").innerText`, "✓ eu-central-0")
	b.waitUntilEqual(`(box => box.top > -1 && box.bottom <= innerHeight)(document.querySelector("#selected").getBoundingClientRect())`, true)
}

// openPage shows fleet, behind a password as on a secured fleet.
func (b browser) openPage(fleet *mockFleet) (*server, *httptest.Server) {
	s := newServer(fleet.advanceSecond())
	s.recordSeconds(fleet, 40)
	s.authenticator = auth.NewAuthenticator(auth.AccessNone, auth.NewCredential("viewer", auth.AccessRead, "secret"))
	httpServer := httptest.NewServer(s.authenticator.Require(auth.AccessRead, s.newHandler()))
	b.t.Cleanup(httpServer.Close)
	b.runActions(chromedp.EmulateViewport(1280, 720), chromedp.Navigate(strings.Replace(httpServer.URL, "//", "//viewer:secret@", 1)))
	return s, httpServer
}

func TestPageFollowsARegionRestart(t *testing.T) {
	for _, nodeCount := range []int{6, 400} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			b, fleet := startBrowser(t), newMockFleet(nodeCount, "eu-central", "eu-west", "us-east")
			s, httpServer := b.openPage(fleet)
			b.expectCount(".nodes .tile.ready", nodeCount)
			b.runActions(chromedp.Focus(chromedp.CSS(".tile")))

			fleet.changeProcesses(pki.RoleCache, "eu-west", stopProcess)
			s.recordSeconds(fleet, 10)
			b.expectCount(".tile.unreachable", nodeCount/3)
			b.expectCount("#problems tbody tr", 1)
			b.waitUntilEqual(`document.querySelector(".tile.unreachable").innerText[0]`, "✕")
			b.waitUntilEqual("document.activeElement.className", "tile ready")

			fleet.changeProcesses(pki.RoleCache, "eu-west", fleet.startEmptyNode)
			for range 20 {
				fleet.changeProcesses(pki.RoleCache, "eu-west", func(node *status.Process) {
					node.Cache.WarmFraction, node.Cache.WarmRemainingSeconds = node.Cache.WarmFraction+0.03, new(14.0)
				})
				s.recordSeconds(fleet, 1)
			}
			stopProcess(&fleet.processes[len(fleet.processes)-1])
			s.recordSeconds(fleet, 1)
			b.expectCount(".tile.warming", nodeCount/3)
			b.expectCount(".wide .event", 3)
			b.waitUntilEqual(`document.querySelectorAll(".series")[4].getBBox().height > 80`, true)
			// Every node is on the first screen.
			b.waitUntilEqual(`document.querySelector("#regions").getBoundingClientRect().bottom < innerHeight`, true)

			b.runActions(chromedp.Click(chromedp.CSS(".tile.warming")))
			b.waitUntilEqual(`document.querySelector("#selected h2 span").innerText`, "↑ eu-west-0")
			b.checkLayout(fmt.Sprint(nodeCount))
			b.runActions(chromedp.EmulateViewport(390, 800))
			b.checkLayout(fmt.Sprint(nodeCount, "-narrow"))
			b.checkNarrowLayout()

			b.waitUntilEqual(`document.querySelector("#failure").hidden`, true)
			httpServer.Close()
			b.waitUntilEqual(`document.querySelector("#failure").hidden`, false)
		})
	}
}

func TestPageShowsNamesAsText(t *testing.T) {
	name := `"><u id=x>&amp;'#?東京` + strings.Repeat("long", 50)
	b, fleet := startBrowser(t), newMockFleet(4, "r0", name)
	s, _ := b.openPage(fleet)
	fleet.changeProcesses(pki.RoleCache, name, func(node *status.Process) {
		stopProcess(node)
		node.Reason = name
	})
	s.recordSeconds(fleet, 1)
	b.waitUntilEqual(`document.querySelector("#problems td:last-child").textContent`, name)
	b.expectCount("u", 0)
	fleet.changeProcesses(pki.RoleCache, "r0", func(node *status.Process) {
		node.HotKeys = []status.HotKey{{Key: []byte("<u>" + strings.Repeat("k", 1000)), ReadsPerSecond: 9}}
	})
	s.recordSeconds(fleet, 1)
	b.waitUntilEqual(`document.querySelector("#hot-keys td")?.textContent`, "<u>"+strings.Repeat("k", 1000))
	b.runActions(chromedp.Click(chromedp.CSS(".tile.unreachable")))
	b.waitUntilEqual(`document.querySelector("#selected h2 span").textContent`, "✕ "+name+"-0")
	b.expectCount("u", 0)
	b.checkLayout("names")
}

func TestShardTableKeepsItsLabelsOnANarrowScreen(t *testing.T) {
	b := startBrowser(t)
	b.openPage(newShardedMockFleet())
	b.runActions(chromedp.EmulateViewport(390, 800))
	b.waitUntilEqual(`[...document.querySelectorAll("#shards th")].filter(label => (box => box.width > 0 && box.right <= innerWidth)(label.getBoundingClientRect())).length`, 5)
	b.checkLayout("shards-narrow")
}
