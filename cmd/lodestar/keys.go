package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"

	"github.com/alecthomas/kong"

	"example.com/lodestar/internal/admin/operate"
	"example.com/lodestar/internal/keyspace"
)

// bytesArgument is an argument's exact bytes. Kong decodes a string through JSON,
// which would replace invalid UTF-8.
type bytesArgument []byte

// Decode implements kong.MapperValue.
func (a *bytesArgument) Decode(decoding *kong.DecodeContext) error {
	token, err := decoding.Scan.PopValue("key or value")
	if err == nil {
		*a = []byte(token.String())
	}
	return err
}

// keyFlags select a key, and the node that gets the request.
type keyFlags struct {
	fleetFlags `embed:""`
	Key        bytesArgument `arg:"" help:"The key."`
	Node       string        `xor:"node" help:"Send the request to this cache node. The default is any that is ready."`
	Region     string        `xor:"node" help:"Send the request to a node of this region."`
}

// AfterApply rejects the empty key, which has no HTTP path. It is most often an unset shell variable.
func (f *keyFlags) AfterApply() error {
	if len(f.Key) == 0 {
		return errors.New("the key is empty, expected at least 1 byte")
	}
	return nil
}

func (f *keyFlags) sendRequest(ctx context.Context, method string, value []byte, query url.Values) (*operate.KeyResult, error) {
	operator, err := f.connect()
	if err != nil {
		return nil, err
	}
	return operator.SendKeyRequest(ctx, operate.KeyRequest{Method: method, Key: string(f.Key), Value: value, Query: query, Node: f.Node, Region: f.Region})
}

func (f *keyFlags) writeKey(ctx context.Context, method string, value []byte) error {
	result, err := f.sendRequest(ctx, method, value, nil)
	if err == nil {
		fmt.Println(result.Version)
	}
	return err
}

type getCommand struct {
	keyFlags   `embed:""`
	Strict     bool   `default:"true" negatable:"" help:"Return nothing older than a write that was acknowledged before. --no-strict reads as clients do by default."`
	MinVersion uint64 `help:"Return this version or a later one."`
	JSON       bool   `name:"json" help:"Print the version, the source and the value in base64."`
}

func (c *getCommand) Run(ctx context.Context) error {
	query := url.Values{"strict": {strconv.FormatBool(c.Strict)}, "min_version": {strconv.FormatUint(c.MinVersion, 10)}}
	result, err := c.sendRequest(ctx, http.MethodGet, nil, query)
	switch {
	case err != nil:
		return err
	case c.JSON:
		return printJSON(result)
	case !result.Exists:
		return fmt.Errorf("%q is absent, at version %d", []byte(c.Key), result.Version)
	default:
		_, err = os.Stdout.Write(result.Value)
		return err
	}
}

type setCommand struct {
	keyFlags `embed:""`
	Value    *bytesArgument `arg:"" optional:"" help:"The value."`
	Stdin    bool           `help:"Read the value from standard input instead."`
}

func (c *setCommand) Run(ctx context.Context) error {
	if c.Stdin == (c.Value != nil) {
		return fmt.Errorf("expected either a value or --stdin for key %q", []byte(c.Key))
	}
	if !c.Stdin {
		return c.writeKey(ctx, http.MethodPut, *c.Value)
	}
	value, err := io.ReadAll(io.LimitReader(os.Stdin, keyspace.MaxValueBytes+1))
	if err != nil {
		return fmt.Errorf("read standard input: %w", err)
	}
	if len(value) > keyspace.MaxValueBytes {
		return fmt.Errorf("standard input has more than %d bytes, the limit of a value", keyspace.MaxValueBytes)
	}
	return c.writeKey(ctx, http.MethodPut, value)
}

type deleteCommand struct {
	keyFlags `embed:""`
}

func (c *deleteCommand) Run(ctx context.Context) error {
	return c.writeKey(ctx, http.MethodDelete, nil)
}
