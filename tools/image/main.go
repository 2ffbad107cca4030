// Command image builds Lodestar's container image, without a daemon or a base image.
// Run it from the repository's root:
//
//	go run -C tools ./image [-push] [-name REPOSITORY:TAG]
package main

import (
	"flag"
	"fmt"
	"log"
	"strings"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/remote"
)

type options struct {
	sourceDirectory, outputDirectory string
	name, architectures              string
	shouldPush                       bool
}

func main() {
	var o options
	flag.StringVar(&o.sourceDirectory, "source", "..", "Root of the repository.")
	flag.StringVar(&o.outputDirectory, "output", "../bin/image", "Directory of the OCI layout to write.")
	flag.StringVar(&o.name, "name", "localhost/lodestar:dev", "Repository and tag of the image.")
	flag.StringVar(&o.architectures, "architectures", "amd64,arm64", "Values of GOARCH, separated by commas.")
	flag.BoolVar(&o.shouldPush, "push", false, "Also push the image to the registry in -name, with the credentials of docker login.")
	flag.Parse()
	log.SetFlags(0)
	if flag.NArg() > 0 {
		log.Fatalf("the arguments are %q, expected only flags", flag.Args())
	}
	reference, err := publishImage(o)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(reference)
}

// publishImage returns the image's name with its digest.
func publishImage(o options) (string, error) {
	tag, err := name.NewTag(o.name, name.StrictValidation)
	if err != nil {
		return "", fmt.Errorf("-name is %q, expected REGISTRY/REPOSITORY:TAG: %w", o.name, err)
	}
	index, err := buildIndex(o.sourceDirectory, strings.Split(o.architectures, ","))
	if err != nil {
		return "", err
	}
	if err := writeLayout(o.outputDirectory, tag, index); err != nil {
		return "", fmt.Errorf("-output: %w", err)
	}
	if o.shouldPush {
		if err := remote.WriteIndex(tag, index, remote.WithAuthFromKeychain(authn.DefaultKeychain)); err != nil {
			return "", fmt.Errorf("push %s: %w", tag, err)
		}
	}
	digest, err := index.Digest()
	return fmt.Sprintf("%s@%s", tag, digest), err
}

// writeLayout makes index the only entry of the layout in directory.
func writeLayout(directory string, tag name.Tag, index v1.ImageIndex) error {
	path, err := layout.Write(directory, empty.Index)
	if err != nil {
		return err
	}
	annotations := map[string]string{"org.opencontainers.image.ref.name": tag.TagStr(), "io.containerd.image.name": tag.Name()}
	if err := path.AppendIndex(index, layout.WithAnnotations(annotations)); err != nil {
		return err
	}
	unusedBlobs, err := path.GarbageCollect()
	for _, blob := range unusedBlobs {
		if err := path.RemoveBlob(blob); err != nil {
			return err
		}
	}
	return err
}
