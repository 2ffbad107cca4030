package minicluster

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
)

// image is the unpacked image of this machine's architecture.
type image struct {
	rootDirectory string
	Config        struct {
		Entrypoint, Env []string
		User            string
	}
}

type descriptor struct {
	Digest   string
	Platform struct{ Architecture string }
}

// manifest is an index or an image's manifest.
type manifest struct {
	Manifests, Layers []descriptor
	Config            descriptor
}

func readJSON(path string, result any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(content, result)
}

func (c *Cluster) loadImage(context.Context) error {
	getBlobPath := func(blob descriptor) string {
		return filepath.Join(c.options.ImageLayout, "blobs", strings.Replace(blob.Digest, ":", "/", 1))
	}
	var current manifest
	for path := filepath.Join(c.options.ImageLayout, "index.json"); current.Layers == nil; {
		current = manifest{}
		if err := readJSON(path, &current); err != nil {
			return err
		}
		if index := slices.IndexFunc(current.Manifests, func(entry descriptor) bool {
			return entry.Platform.Architecture == "" || entry.Platform.Architecture == runtime.GOARCH
		}); index >= 0 {
			path = getBlobPath(current.Manifests[index])
		} else if current.Layers == nil {
			return fmt.Errorf("%s has no image for %s", path, runtime.GOARCH)
		}
	}
	c.image = &image{rootDirectory: c.getPath("image")}
	if err := os.Mkdir(c.image.rootDirectory, 0o755); err != nil {
		return err
	}
	for _, layer := range current.Layers {
		if err := runCommand("", "tar", "--extract", "--gzip", "--numeric-owner", "--file", getBlobPath(layer), "--directory", c.image.rootDirectory); err != nil {
			return err
		}
	}
	return readJSON(getBlobPath(current.Config), c.image)
}

func runCommand(input, program string, arguments ...string) error {
	command := exec.Command(program, arguments...)
	command.Stdin = strings.NewReader(input)
	_, err := collectOutput(command, command.Start)
	return err
}
