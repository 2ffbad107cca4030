package status

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"
)

const (
	// DefaultTimeout allows a TLS handshake and a request between distant regions.
	DefaultTimeout = time.Second
	maxReplyBytes  = 4 << 20
	maxErrorBytes  = 1 << 10
)

// Client reaches the HTTP endpoints of a fleet.
type Client struct {
	// HTTP adds the credentials and TLS, if the fleet needs them. It is required.
	HTTP *http.Client
	// Seeds lists the origin, the log replicas and the admission servers, and any
	// cache nodes. Only HTTPAddr is required; the rest names an unreachable seed.
	Seeds []Member
	// Timeout bounds each call of Call. The default is DefaultTimeout.
	Timeout time.Duration
	// RequestsHotKeys asks for Process.HotKeys with each status.
	RequestsHotKeys bool
}

// ReplyError is an HTTP reply other than 200.
type ReplyError struct {
	StatusCode int
	Message    string
}

func (e *ReplyError) Error() string {
	return fmt.Sprintf("%d %s: %s", e.StatusCode, http.StatusText(e.StatusCode), e.Message)
}

// NewReplyError reads the message of a failed response.
func NewReplyError(response *http.Response) *ReplyError {
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	return &ReplyError{StatusCode: response.StatusCode, Message: string(bytes.TrimSpace(message))}
}

// Send sends a request, without a timeout.
func (c *Client) Send(ctx context.Context, method, httpAddr, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+httpAddr+path, body)
	if err != nil {
		return nil, err
	}
	return c.sendRequest(request)
}

// SendForm posts form, without a timeout.
func (c *Client) SendForm(ctx context.Context, httpAddr, path string, form url.Values) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+httpAddr+path, strings.NewReader(form.Encode()))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	return c.sendRequest(request)
}

func (c *Client) sendRequest(request *http.Request) (*http.Response, error) {
	response, err := c.HTTP.Do(request)
	if urlError, isURLError := errors.AsType[*url.Error](err); isURLError {
		return nil, urlError.Err // the caller names the process
	}
	return response, err
}

// Fetch is Send, and passes the body of a 200 reply to read. It returns a *ReplyError for any other.
func (c *Client) Fetch(ctx context.Context, method, httpAddr, path string, body io.Reader, read func(io.Reader) error) error {
	response, err := c.Send(ctx, method, httpAddr, path, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return NewReplyError(response)
	}
	return read(response.Body)
}

// Call sends the JSON form of body, unless that is nil, and decodes the reply into
// result, within the timeout. It returns a *ReplyError for a reply other than 200.
func (c *Client) Call(ctx context.Context, method, httpAddr, path string, body, result any) error {
	var content bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&content).Encode(body); err != nil {
			return err
		}
	}
	timeout := cmp.Or(c.Timeout, DefaultTimeout)
	callContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := c.Fetch(callContext, method, httpAddr, path, &content, func(reply io.Reader) error {
		return json.NewDecoder(io.LimitReader(reply, maxReplyBytes)).Decode(result)
	})
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return fmt.Errorf("no reply within %v", timeout)
	}
	return err
}

// CallMember is Call, after a check that the process at member's address is member.
func (c *Client) CallMember(ctx context.Context, method string, member Member, path string, body, result any) error {
	if process := c.FetchProcess(ctx, member, false); process.State == StateUnreachable {
		return errors.New(process.Reason)
	}
	return c.Call(ctx, method, member.HTTPAddr, path, body, result)
}

// FetchProcess returns the status of member, which is StateUnreachable after any error, or if another process has its address.
func (c *Client) FetchProcess(ctx context.Context, member Member, needsPlacement bool) Process {
	process := c.fetchAtAddress(ctx, member, needsPlacement)
	if !member.matchesProcess(&process) {
		c.HTTP.CloseIdleConnections() // The next request resolves the name again.
		return newDisplacedProcess(member, &process)
	}
	return process
}

// matchesProcess reports whether process has m's identity. A member without a name matches any process.
func (m Member) matchesProcess(process *Process) bool {
	// The other roles are named by the reader's config file. An IP address identifies them, but a DNS record may be stale.
	host, _, _ := net.SplitHostPort(m.HTTPAddr)
	hasOwnName := m.Role.ServesKeys() || net.ParseIP(host) == nil
	return m.Name == "" || m.Role == process.Role && m.Shard == process.Shard && (!hasOwnName || m.Name == process.Name)
}

// newDisplacedProcess returns the status of member, whose address belongs to actual.
func newDisplacedProcess(member Member, actual *Process) Process {
	reason := fmt.Sprintf("its address %s belongs to %s (role %s, shard %d)", member.HTTPAddr, actual.Name, actual.Role, actual.Shard)
	if actual.State == StateUnreachable {
		reason = actual.Reason
	}
	return Process{FormatVersion: FormatVersion, Member: member, State: StateUnreachable, Reason: reason}
}

// fetchAtAddress returns the status of the process at member's address, or member as unreachable.
func (c *Client) fetchAtAddress(ctx context.Context, member Member, needsPlacement bool) Process {
	var process Process
	err := c.Call(ctx, http.MethodGet, member.HTTPAddr, fmt.Sprintf("%s?placement=%t&hot_keys=%t", Path, needsPlacement, c.RequestsHotKeys), nil, &process)
	if err == nil && process.FormatVersion != FormatVersion {
		err = fmt.Errorf("status has format version %d, expected %d", process.FormatVersion, FormatVersion)
	}
	if err != nil {
		member.Name = cmp.Or(member.Name, member.HTTPAddr)
		return Process{FormatVersion: FormatVersion, Member: member, State: StateUnreachable, Reason: err.Error()}
	}
	process.HTTPAddr = member.HTTPAddr
	return process
}
