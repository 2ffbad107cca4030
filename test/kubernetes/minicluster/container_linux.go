package minicluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

func (w *podWorker) getRootPath(path string) string { return filepath.Join(w.directory, "root", path) }

// createRoot links the image's files into a directory of the pod's, and adds the mount points and what a runtime writes.
func (w *podWorker) createRoot() error {
	if err := runCommand("", "cp", "--archive", "--link", w.cluster.image.rootDirectory, w.getRootPath("")); err != nil {
		return err
	}
	resolver := fmt.Sprintf("search %s.svc.cluster.local svc.cluster.local cluster.local\nnameserver %s\noptions ndots:5\n", w.pod.Namespace, dnsIP)
	hostNames := w.getHostname()
	if w.pod.Spec.Subdomain != "" {
		hostNames = fmt.Sprintf("%[1]s.%[2]s.%[3]s.svc.cluster.local %[1]s", hostNames, w.pod.Spec.Subdomain, w.pod.Namespace)
	}
	problems := []error{
		os.WriteFile(w.getRootPath("etc/resolv.conf"), []byte(resolver), 0o644),
		os.WriteFile(w.getRootPath("etc/hosts"), fmt.Appendf(nil, "127.0.0.1 localhost\n%s %s\n", w.network.ip, hostNames), 0o644),
		os.Mkdir(w.getRootPath("proc"), 0o555),
	}
	for _, mount := range w.container.VolumeMounts {
		problems = append(problems, os.MkdirAll(w.getRootPath(mount.MountPath), 0o755))
	}
	return errors.Join(problems...)
}

func (w *podWorker) getHostname() string { return cmp.Or(w.pod.Spec.Hostname, w.pod.Name) }

func (w *podWorker) getField(path string) (string, error) {
	if value, isKnown := map[string]string{"metadata.name": w.pod.Name, "metadata.namespace": w.pod.Namespace}[path]; isKnown {
		return value, nil
	}
	return "", fmt.Errorf("fieldPath %s: %w", path, errors.ErrUnsupported)
}

func (w *podWorker) buildEnvironment() ([]string, error) {
	environment := slices.Concat(w.cluster.image.Config.Env, []string{"HOSTNAME=" + w.getHostname(), "KUBERNETES_SERVICE_HOST=" + apiServiceIP, "KUBERNETES_SERVICE_PORT=443"})
	for _, linked := range w.cluster.services.listObjects(w.pod.Namespace) {
		if w.pod.Spec.EnableServiceLinks && linked.Spec.ClusterIP != "None" {
			prefix, ip, port := strings.ToUpper(strings.ReplaceAll(linked.Name, "-", "_")), linked.Spec.ClusterIP, linked.Spec.Ports[0].Port
			environment = append(environment, prefix+"_SERVICE_HOST="+ip, fmt.Sprintf("%s_SERVICE_PORT=%d", prefix, port), fmt.Sprintf("%s_PORT=tcp://%s:%d", prefix, ip, port))
		}
	}
	for _, variable := range w.container.Env {
		value := expandVariables(variable.Value, environment)
		if variable.ValueFrom != nil {
			var err error
			if value, err = w.getField(variable.ValueFrom.FieldRef.FieldPath); err != nil {
				return nil, err
			}
		}
		environment = append(environment, variable.Name+"="+value)
	}
	return environment, nil
}

func expandVariables(text string, environment []string) string {
	for _, variable := range slices.Backward(environment) {
		name, value, _ := strings.Cut(variable, "=")
		text = strings.ReplaceAll(text, "$("+name+")", value)
	}
	return text
}

// newCommand returns a command for startCommand. A program without a directory is in the image's PATH, which has one element.
func (w *podWorker) newCommand(ctx context.Context, arguments []string) (*exec.Cmd, error) {
	environment, err := w.buildEnvironment()
	if err != nil {
		return nil, err
	}
	var user, group int
	if _, err := fmt.Sscanf(w.cluster.image.Config.User, "%d:%d", &user, &group); err != nil {
		return nil, fmt.Errorf("the image's user is %q, expected UID:GID", w.cluster.image.Config.User)
	}
	program := arguments[0]
	if !filepath.IsAbs(program) {
		program = filepath.Join(expandVariables("$(PATH)", environment), program)
	}
	command := exec.CommandContext(ctx, program)
	for _, argument := range arguments[1:] {
		command.Args = append(command.Args, expandVariables(argument, environment))
	}
	security := w.pod.Spec.SecurityContext
	command.Env, command.Dir = environment, "/"
	command.SysProcAttr = &syscall.SysProcAttr{
		Chroot: w.getRootPath(""), Cloneflags: syscall.CLONE_NEWPID,
		Credential: &syscall.Credential{Uid: uint32(cmp.Or(security.RunAsUser, user)), Gid: uint32(cmp.Or(security.RunAsGroup, group)), Groups: []uint32{uint32(security.FSGroup)}},
	}
	return command, nil
}

// startCommand starts command with the pod's network, host name and mounts.
func (w *podWorker) startCommand(command *exec.Cmd) error {
	return w.network.runInside(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNS | unix.CLONE_NEWUTS); err != nil {
			return err
		}
		problems := []error{
			unix.Sethostname([]byte(w.getHostname())),
			unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0),
			bindDirectory(w.getRootPath(""), w.getRootPath(""), w.container.SecurityContext.ReadOnlyRootFilesystem),
			unix.Mount("proc", w.getRootPath("proc"), "proc", 0, ""),
		}
		for _, mount := range w.container.VolumeMounts {
			mounted, _ := w.volumes.Load(mount.Name)
			problems = append(problems, bindDirectory(mounted.(*mountedVolume).directory, w.getRootPath(mount.MountPath), mount.ReadOnly))
		}
		if err := errors.Join(problems...); err != nil {
			return err
		}
		return command.Start()
	})
}

func bindDirectory(source, target string, isReadOnly bool) error {
	err := unix.Mount(source, target, "", unix.MS_BIND, "")
	if err == nil && isReadOnly {
		err = unix.Mount("", target, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, "")
	}
	if err != nil {
		return fmt.Errorf("mount %s on %s: %w", source, target, err)
	}
	return nil
}

func (c *Cluster) findWorker(namespace, podName string) (*podWorker, error) {
	if w, isRunning := c.workers.Load(namespace + "/" + podName); isRunning {
		return w.(*podWorker), nil
	}
	return nil, fmt.Errorf("pod %s/%s is not running", namespace, podName)
}

// Exec is kubectl exec. It returns the standard output.
func (c *Cluster) Exec(ctx context.Context, namespace, podName string, arguments ...string) (string, error) {
	w, err := c.findWorker(namespace, podName)
	if err != nil {
		return "", err
	}
	command, err := w.newCommand(ctx, arguments)
	if err != nil {
		return "", err
	}
	command.Stdin = strings.NewReader("")
	return collectOutput(command, func() error { return w.startCommand(command) })
}

// DialInPod connects to an IP address and port as another container of the pod would.
func (c *Cluster) DialInPod(namespace, podName, address string) (conn net.Conn, err error) {
	w, err := c.findWorker(namespace, podName)
	if err == nil {
		err = w.network.runInside(func() (err error) {
			conn, err = net.Dial("tcp", address)
			return err
		})
	}
	return conn, err
}
