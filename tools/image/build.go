package main

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

const (
	// userID is numeric in the image, so that a kubelet can check runAsNonRoot.
	userID         = 65532
	executablePath = "usr/local/bin/lodestar"
	trustPath      = "etc/ssl/certs/ca-certificates.crt"
	dataPath       = "var/lib/lodestar/"
)

// entry is a file of a layer, or a directory if path ends with a slash.
type entry struct {
	path    string
	mode    int64
	ownerID int
	content []byte
}

// buildIndex returns one image for each architecture. The same source gives the same digest.
func buildIndex(sourceDirectory string, architectures []string) (v1.ImageIndex, error) {
	base, err := buildLayer(listBaseEntries())
	if err != nil {
		return nil, err
	}
	index := mutate.IndexMediaType(empty.Index, types.OCIImageIndex)
	for _, architecture := range architectures {
		platform := v1.Platform{OS: "linux", Architecture: architecture}
		image, err := buildImage(sourceDirectory, platform, base)
		if err != nil {
			return nil, fmt.Errorf("build for %s: %w", platform, err)
		}
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: &platform}})
	}
	return index, nil
}

func buildImage(sourceDirectory string, platform v1.Platform, base v1.Layer) (v1.Image, error) {
	executable, err := compileExecutable(sourceDirectory, platform)
	if err != nil {
		return nil, err
	}
	top, err := buildLayer([]entry{{path: executablePath, mode: 0o755, content: executable}})
	if err != nil {
		return nil, err
	}
	image := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	image, err = mutate.ConfigFile(image, &v1.ConfigFile{
		OS: platform.OS, Architecture: platform.Architecture, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"/" + executablePath}, User: fmt.Sprintf("%d:%d", userID, userID), WorkingDir: "/",
			Env: []string{"PATH=/usr/local/bin", "LODESTAR_CONFIG=/etc/lodestar/lodestar.toml"},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(image, base, top)
}

// compileExecutable returns a statically linked executable.
func compileExecutable(sourceDirectory string, platform v1.Platform) ([]byte, error) {
	directory, err := os.MkdirTemp("", "lodestar-image-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "lodestar")
	command := exec.Command("go", "build", "-trimpath", "-ldflags=-w", "-o", path, "./cmd/lodestar")
	command.Dir, command.Stderr = sourceDirectory, os.Stderr
	command.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS="+platform.OS, "GOARCH="+platform.Architecture)
	if err := command.Run(); err != nil {
		return nil, fmt.Errorf("go build in %s: %w", sourceDirectory, err)
	}
	return os.ReadFile(path)
}

func listBaseEntries() (entries []entry) {
	for _, path := range []string{"etc/", "etc/ssl/", "etc/ssl/certs/", "usr/", "usr/local/", "usr/local/bin/", "var/", "var/lib/"} {
		entries = append(entries, entry{path: path, mode: 0o755})
	}
	return append(entries,
		entry{path: dataPath, mode: 0o700, ownerID: userID},
		entry{path: "etc/passwd", mode: 0o644, content: fmt.Appendf(nil, "lodestar:x:%d:%d::/%s:/sbin/nologin\n", userID, userID, dataPath)},
		entry{path: "etc/group", mode: 0o644, content: fmt.Appendf(nil, "lodestar:x:%d:\n", userID)},
		entry{path: trustPath, mode: 0o644, content: encodePublicRoots()},
	)
}

// encodePublicRoots returns Mozilla's roots, for TLS to PostgreSQL. It omits those that are
// trusted only under a constraint, which PEM cannot express.
func encodePublicRoots() (content []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return content
}

func buildLayer(entries []entry) (v1.Layer, error) {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for _, next := range entries {
		header := &tar.Header{
			Typeflag: tar.TypeReg, Name: next.path, Mode: next.mode, Uid: next.ownerID, Gid: next.ownerID,
			Size: int64(len(next.content)), ModTime: time.Unix(0, 0),
		}
		if strings.HasSuffix(next.path, "/") {
			header.Typeflag = tar.TypeDir
		}
		if err := writer.WriteHeader(header); err != nil {
			return nil, err
		}
		if _, err := writer.Write(next.content); err != nil {
			return nil, err
		}
	}
	if err := writer.Close(); err != nil {
		return nil, err
	}
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(archive.Bytes())), nil }
	return tarball.LayerFromOpener(open, tarball.WithMediaType(types.OCILayer), tarball.WithCompressedCaching)
}
