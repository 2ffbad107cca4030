package main

import (
	"archive/tar"
	"bytes"
	"crypto/x509"
	"debug/elf"
	"errors"
	"io"
	"log"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/validate"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writeSource returns a module whose command uses package net, which links dynamically under cgo.
func writeSource(t *testing.T, host string) string {
	directory := t.TempDir()
	requireSuccess(t, os.CopyFS(directory, os.DirFS("testdata/source")))
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "go.mod"), []byte("module example.com/source\n"), 0o600))
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "cmd/lodestar/host.go"), []byte("package main\nconst host = `"+host+"`\n"), 0o600))
	return directory
}

func readFiles(t *testing.T, image v1.Image) map[string][]byte {
	files, reader := map[string][]byte{}, tar.NewReader(mutate.Extract(image))
	for {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return files
		}
		requireSuccess(t, err)
		files[header.Name], err = io.ReadAll(reader)
		requireSuccess(t, err)
	}
}

func TestPushedImageIsStaticAndNotRoot(t *testing.T) {
	t.Setenv("DOCKER_CONFIG", t.TempDir())
	t.Setenv("CGO_ENABLED", "1")
	server := httptest.NewServer(registry.New(registry.Logger(log.New(io.Discard, "", 0))))
	defer server.Close()
	published, err := publishImage(options{
		sourceDirectory: writeSource(t, "localhost"), outputDirectory: t.TempDir(), architectures: "amd64,arm64",
		name: server.Listener.Addr().String() + "/lodestar:test", shouldPush: true,
	})
	requireSuccess(t, err)
	reference, err := name.ParseReference(published)
	requireSuccess(t, err)
	for architecture, machine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
		image, err := remote.Image(reference, remote.WithPlatform(v1.Platform{OS: "linux", Architecture: architecture}))
		requireSuccess(t, err)
		requireSuccess(t, validate.Image(image))
		config, err := image.ConfigFile()
		requireSuccess(t, err)
		if config.Config.User != "65532:65532" {
			t.Errorf("the user is %q, expected 65532:65532", config.Config.User)
		}
		files := readFiles(t, image)
		executable, err := elf.NewFile(bytes.NewReader(files[config.Config.Entrypoint[0][1:]]))
		requireSuccess(t, err)
		isDynamic := slices.ContainsFunc(executable.Progs, func(segment *elf.Prog) bool { return segment.Type == elf.PT_INTERP })
		if executable.Machine != machine || isDynamic {
			t.Errorf("the machine is %v and isDynamic is %t, expected %v and false", executable.Machine, isDynamic, machine)
		}
		if !x509.NewCertPool().AppendCertsFromPEM(files["etc/ssl/certs/ca-certificates.crt"]) {
			t.Errorf("the image for %s has no root certificate", architecture)
		}
	}
}

func TestLayoutHoldsOnlyTheLastBuildAndIsReproducible(t *testing.T) {
	outputDirectory := t.TempDir()
	var references []string
	for _, host := range []string{"first", "second", "first"} {
		reference, err := publishImage(options{sourceDirectory: writeSource(t, host), outputDirectory: outputDirectory, architectures: "amd64", name: "localhost/lodestar:dev"})
		requireSuccess(t, err)
		references = append(references, reference)
	}
	if references[0] == references[1] || references[0] != references[2] {
		t.Errorf("the references are %q, expected only the second to differ", references)
	}
	index, err := layout.ImageIndexFromPath(outputDirectory)
	requireSuccess(t, err)
	requireSuccess(t, validate.Index(index))
	blobs, err := os.ReadDir(filepath.Join(outputDirectory, "blobs/sha256"))
	if len(blobs) != 5 {
		t.Errorf("the layout has %d blobs (%v), expected an index, a manifest, a config and two layers", len(blobs), err)
	}
}

func TestNameNeedsRegistryAndTag(t *testing.T) {
	if _, err := publishImage(options{name: "lodestar"}); err == nil || !strings.Contains(err.Error(), `-name is "lodestar"`) {
		t.Errorf("the error is %v, expected one that names -name", err)
	}
}
