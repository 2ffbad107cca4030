package minicluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
)

// provisionVolume creates what a freshly formatted disk has: a root directory of root's, with lost+found.
func (c *Cluster) provisionVolume(added claim) error {
	directory := c.getPath("volumes", added.UID)
	if err := errors.Join(os.MkdirAll(directory, 0o755), os.Mkdir(filepath.Join(directory, "lost+found"), 0o700)); err != nil {
		return err
	}
	return c.callAPI(http.MethodPost, "/api/v1/persistentvolumes", object{
		"metadata": object{"name": added.UID},
		"spec": object{
			"accessModes": added.Spec.AccessModes, "capacity": added.Spec.Resources.Requests, "hostPath": object{"path": directory},
			"claimRef": object{"kind": "PersistentVolumeClaim", "apiVersion": "v1", "namespace": added.Namespace, "name": added.Name, "uid": added.UID},
		},
	}, nil)
}

// mountedVolume is the directory of a pod's volume and, unless that is persistent, its current files.
type mountedVolume struct {
	directory string
	files     map[string]string
}

// syncVolumes creates the pod's volumes, or updates them. It fails while a source is missing.
func (w *podWorker) syncVolumes() error {
	for _, next := range w.pod.Spec.Volumes {
		mounted, isMounted := w.volumes.Load(next.Name)
		if !isMounted {
			mounted = &mountedVolume{directory: filepath.Join(w.directory, "volumes", next.Name)}
		}
		var err error
		if next.PersistentVolumeClaim == nil {
			err = w.syncFiles(next, mounted.(*mountedVolume))
		} else if !isMounted {
			mounted, err = w.attachClaim(next.PersistentVolumeClaim.ClaimName)
		}
		if err != nil {
			return fmt.Errorf("volume %s: %w", next.Name, err)
		}
		w.volumes.Store(next.Name, mounted)
	}
	return nil
}

func (w *podWorker) attachClaim(name string) (*mountedVolume, error) {
	bound, isFound := w.cluster.claims.findObject(w.pod.Namespace, name)
	if !isFound || bound.Spec.VolumeName == "" {
		return nil, fmt.Errorf("the volume of claim %s: %w", name, errNotFound)
	}
	mounted := &mountedVolume{directory: w.cluster.getPath("volumes", bound.UID)}
	if group := w.pod.Spec.SecurityContext.FSGroup; group != 0 {
		return mounted, errors.Join(os.Chown(mounted.directory, 0, group), os.Chmod(mounted.directory, 0o775|fs.ModeSetgid))
	}
	return mounted, nil
}

func (w *podWorker) syncFiles(source volume, mounted *mountedVolume) error {
	var mode int
	projections := []projection{{ConfigMap: source.ConfigMap, Secret: source.Secret}}
	if single := cmp.Or(source.ConfigMap, source.Secret); single != nil {
		mode = single.DefaultMode
	} else if source.Projected != nil {
		mode, projections = source.Projected.DefaultMode, source.Projected.Sources
	} else {
		return errors.ErrUnsupported
	}
	files := map[string]string{}
	for _, next := range projections {
		if err := w.addFiles(files, mounted.files, next); err != nil {
			return err
		}
	}
	if mounted.files != nil && maps.Equal(files, mounted.files) {
		return nil
	}
	mounted.files = files
	return replaceFiles(mounted.directory, files, fs.FileMode(mode), w.pod.Spec.SecurityContext.FSGroup)
}

// addFiles adds the files of source. A service account's token is taken from previous, if it is there.
func (w *podWorker) addFiles(files, previous map[string]string, source projection) (err error) {
	switch {
	case source.ConfigMap != nil:
		found, _ := w.cluster.configMaps.findObject(w.pod.Namespace, source.ConfigMap.Name)
		return addItems(files, source.ConfigMap, found.Data)
	case source.Secret != nil:
		found, _ := w.cluster.secrets.findObject(w.pod.Namespace, cmp.Or(source.Secret.Name, source.Secret.SecretName))
		return addItems(files, source.Secret, found.Data)
	case source.DownwardAPI != nil:
		for _, item := range source.DownwardAPI.Items {
			if files[item.Path], err = w.getField(item.FieldRef.FieldPath); err != nil {
				return err
			}
		}
	case source.ServiceAccountToken != nil:
		var response struct{ Status struct{ Token string } }
		if response.Status.Token = previous[source.ServiceAccountToken.Path]; response.Status.Token == "" {
			path := fmt.Sprintf("/api/v1/namespaces/%s/serviceaccounts/%s/token", w.pod.Namespace, w.pod.Spec.ServiceAccountName)
			owner := object{"kind": "Pod", "apiVersion": "v1", "name": w.pod.Name, "uid": w.pod.UID}
			err = w.cluster.callAPI(http.MethodPost, path, object{"spec": object{"boundObjectRef": owner}}, &response)
		}
		files[source.ServiceAccountToken.Path] = response.Status.Token
	default:
		return errors.ErrUnsupported
	}
	return err
}

func addItems[Content string | []byte](files map[string]string, source *fileSource, data map[string]Content) error {
	if data == nil {
		return fmt.Errorf("%s%s: %w", source.Name, source.SecretName, errNotFound)
	}
	for key, content := range data {
		if source.Items == nil {
			files[key] = string(content)
		}
	}
	for _, item := range source.Items {
		content, isFound := data[item.Key]
		if !isFound {
			return fmt.Errorf("key %s of %s%s: %w", item.Key, source.Name, source.SecretName, errNotFound)
		}
		files[item.Path] = string(content)
	}
	return nil
}

// replaceFiles has the kubelet's layout: each entry of directory links into ..data, which links to the current generation.
func replaceFiles(directory string, files map[string]string, mode fs.FileMode, group int) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	generation, err := os.MkdirTemp(directory, "..")
	if err != nil {
		return err
	}
	problems := []error{os.Chmod(generation, 0o755)}
	for name, content := range files {
		path := filepath.Join(generation, name)
		problems = append(problems, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(content), mode), os.Chown(path, 0, group))
		entry, _, _ := strings.Cut(name, "/")
		if err := os.Symlink("..data/"+entry, filepath.Join(directory, entry)); !errors.Is(err, fs.ErrExist) {
			problems = append(problems, err)
		}
	}
	link := filepath.Join(directory, "..data")
	previous, err := filepath.EvalSymlinks(link)
	problems = append(problems, os.Symlink(filepath.Base(generation), link+"_tmp"), os.Rename(link+"_tmp", link))
	if err == nil {
		problems = append(problems, os.RemoveAll(previous))
	}
	return errors.Join(problems...)
}
