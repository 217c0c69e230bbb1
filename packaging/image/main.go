// Command image writes an OCI image layout, with one image for each layer, which is a file named ARCH.tar.
// It is a module of its own so that the product does not depend on its library.
//
//	image FOLDER TAG LAYER...
package main

import (
	"log"
	"os"
	"path/filepath"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

func main() {
	if len(os.Args) < 4 {
		log.Fatal("usage: image FOLDER TAG LAYER...")
	}
	if err := write(os.Args[1], os.Args[2], os.Args[3:]); err != nil {
		log.Fatal(err)
	}
}

func write(folder, tag string, layers []string) error {
	var index v1.ImageIndex = empty.Index
	for _, path := range layers {
		config := &v1.ConfigFile{
			OS: "linux", Architecture: strings.TrimSuffix(filepath.Base(path), ".tar"), RootFS: v1.RootFS{Type: "layers"},
			Config: v1.Config{
				User:       "65532:65532", // Kubernetes can tell only from a number that it is not root
				Entrypoint: []string{"/usr/bin/tallylog"},
				Env:        []string{"PATH=/usr/bin"},
				Labels:     map[string]string{"org.opencontainers.image.title": "tallylog", "org.opencontainers.image.version": tag},
			},
		}
		layer, err := tarball.LayerFromFile(path, tarball.WithMediaType(types.OCILayer))
		if err != nil {
			return err
		}
		image, err := mutate.ConfigFile(empty.Image, config)
		if err == nil {
			image, err = mutate.AppendLayers(image, layer)
		}
		if err != nil {
			return err
		}
		image = mutate.ConfigMediaType(mutate.MediaType(image, types.OCIManifestSchema1), types.OCIConfigJSON)
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: config.Platform()}})
	}
	named := v1.Descriptor{Annotations: map[string]string{"org.opencontainers.image.ref.name": tag}}
	_, err := layout.Write(folder, mutate.AppendManifests(empty.Index, mutate.IndexAddendum{Add: index, Descriptor: named}))
	return err
}
