package node_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"unsafe"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	diskPage = 4096
	// watchedVariable is set once a daemon's calls are being watched, which they still are after it has replaced itself.
	watchedVariable = "NODE_TEST_WATCHED"
	// watchReads is a file in the home that has its reads held too.
	watchReads = "watch-reads"
)

// A volatileDisk knows which bytes under a node's home have not been synced, and so which a loss of power may take.
// It needs no help from the node: the kernel holds each of the node's writes and syncs until the disk has seen it (seccomp_unotify(2)).
//
// It errs towards keeping. A sync counts once it has begun, and a creation, truncation, renaming or removal is durable at once.
// But it can say whether a name has been synced: see [volatileDisk.nameIsSynced].
type volatileDisk struct {
	home string

	mutex    sync.Mutex
	unsynced map[uint64]*unsyncedFile               // by inode
	names    map[string]uint64                      // by path, the inode that each had when its folder was last synced
	fatal    func(name string, unsynced int64) bool // says whether the node dies before this write or sync
	dead     bool
	fails    func(name string, call uint32) bool // says whether this call fails with EIO
}

type unsyncedFile struct {
	*os.File                  // held open, so that it is followed through a renaming
	synced   int64            // its length at the last sync
	former   map[int64][]byte // by offset, the pages within that length that have been overwritten since
}

// diskAddress is where a daemon hands over the watch on its calls. Its home's path may be too long for a socket's.
func diskAddress(home string) string { return fmt.Sprintf("@disk-%x", sha256.Sum256([]byte(home))) }

func init() {
	if i := slices.Index(os.Args, "--home"); i >= 0 && os.Getenv(daemonVariable) != "" && os.Getenv(watchedVariable) == "" {
		if err := submitToWatch(os.Args[i+1]); err != nil {
			panic(err)
		}
	}
}

// submitToWatch does nothing unless the home is on a volatileDisk.
func submitToWatch(home string) error {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	if err := unix.Connect(socket, &unix.SockaddrUnix{Name: diskAddress(home)}); errors.Is(err, unix.ECONNREFUSED) {
		return nil
	} else if err != nil {
		return err
	}

	calls := []uint32{unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_FTRUNCATE, unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_SYNC, unix.SYS_SYNCFS}
	if exists(filepath.Join(home, watchReads)) {
		calls = append(calls, unix.SYS_READ, unix.SYS_PREAD64)
	}
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // the call's number
	for i, call := range calls {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: call, Jt: uint8(len(calls) - i)})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF})
	if err := errors.Join(os.Setenv(watchedVariable, "1"), unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)); err != nil {
		return err
	}
	const everyThread = unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH
	watch, _, errno := unix.RawSyscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, everyThread|unix.SECCOMP_FILTER_FLAG_NEW_LISTENER,
		uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})))
	if errno != 0 {
		return fmt.Errorf("watching a process's writes takes seccomp, and Linux 5.8: %w", errno)
	}
	return errors.Join(unix.Sendmsg(socket, []byte{0}, unix.UnixRights(int(watch)), nil, 0), unix.Close(int(watch)))
}

// newVolatileDisk watches the node from its next start on.
func newVolatileDisk(p *process) *volatileDisk {
	home, err := filepath.EvalSymlinks(p.config.RootDir)
	require.NoError(p.t, err)
	d := &volatileDisk{home: home + "/", unsynced: map[uint64]*unsyncedFile{}, names: map[string]uint64{}}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: diskAddress(p.config.RootDir)})
	require.NoError(p.t, err)
	var watches sync.WaitGroup
	watches.Go(func() {
		for {
			daemon, err := listener.AcceptUnix()
			if err != nil {
				return
			}
			watches.Go(func() {
				if err := d.watch(daemon); err != nil {
					p.t.Errorf("the watch on %s: %v", p.rpc, err)
				}
			})
		}
	})
	p.t.Cleanup(func() {
		p.kill()
		_ = listener.Close()
		watches.Wait()
		d.forgetAll()
	})
	return d
}

// heldCall is the kernel's struct seccomp_notif.
type heldCall struct {
	id        uint64
	thread, _ uint32
	number, _ uint32
	_         uint64
	arguments [6]uint64
}

// watch lets one process's calls go ahead, each once it is noted, until that process is gone.
func (d *volatileDisk) watch(daemon *net.UnixConn) error {
	defer daemon.Close()
	control := make([]byte, unix.CmsgSpace(4))
	if _, n, _, _, _ := daemon.ReadMsgUnix(make([]byte, 1), control); n == 0 {
		return nil // it died first
	}
	messages, err := unix.ParseSocketControlMessage(control)
	if err != nil {
		return err
	}
	rights, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return err
	}
	watch := rights[0]
	defer unix.Close(watch)
	for {
		waiting := []unix.PollFd{{Fd: int32(watch), Events: unix.POLLIN}}
		if _, err := unix.Poll(waiting, -1); errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil || waiting[0].Revents&unix.POLLHUP != 0 {
			return err
		}
		var call heldCall
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(watch), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
			continue // a signal interrupted the call, and it will be made again
		}
		answer := struct { // the kernel's struct seccomp_notif_resp
			id, _ uint64
			errno int32
			flags uint32
		}{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		goAhead := true
		if d.mustFail(call) {
			answer.errno, answer.flags = -int32(unix.EIO), 0
		} else if goAhead, err = d.note(call); err != nil {
			return err
		}
		for errno := unix.EINTR; goAhead && errno == unix.EINTR; {
			_, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(watch), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&answer)))
		}
	}
}

// link leads to the call's file.
func (c heldCall) link() string { return fmt.Sprintf("/proc/%d/fd/%d", c.thread, c.arguments[0]) }

// failCalls has each call on a file or folder of the home fail for which fails is true.
func (d *volatileDisk) failCalls(fails func(name string, call uint32) bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.fails = fails
}

func (d *volatileDisk) mustFail(call heldCall) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.fails == nil {
		return false
	}
	path, _ := os.Readlink(call.link())
	name, within := strings.CutPrefix(path, d.home)
	return within && name != "log" && d.fails(name, call.number)
}

func (d *volatileDisk) note(call heldCall) (goAhead bool, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.dead {
		return false, nil // so it sends nothing more to a peer or a client, either
	}
	if call.number == unix.SYS_SYNC || call.number == unix.SYS_SYNCFS {
		d.forgetAll()
		return true, nil
	}
	if call.number == unix.SYS_READ || call.number == unix.SYS_PREAD64 {
		return true, nil
	}
	link := call.link()
	path, _ := os.Readlink(link)
	name, within := strings.CutPrefix(path, d.home)
	if call.number == unix.SYS_FSYNC && strings.HasPrefix(path+"/", d.home) {
		d.noteNames(path)
	}
	var stat unix.Stat_t
	if !within || name == "log" || unix.Stat(link, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return true, nil
	}
	file, unsynced := d.unsynced[stat.Ino], int64(0)
	if file != nil {
		unsynced = max(0, stat.Size-file.synced) + diskPage*int64(len(file.former))
	}
	if d.fatal != nil && d.fatal(name, unsynced) {
		d.dead = true
		return false, nil
	}

	switch {
	case call.number == unix.SYS_FSYNC || call.number == unix.SYS_FDATASYNC || syncsEachWrite(link):
		d.forget(stat.Ino)
		return true, nil
	case file == nil:
		opened, err := os.OpenFile(link, os.O_RDWR, 0)
		if err != nil || !hasInode(opened, stat.Ino) { // it was interrupted, and has closed the file
			_ = opened.Close()
			return true, nil
		}
		file = &unsyncedFile{File: opened, synced: stat.Size, former: map[int64][]byte{}}
		d.unsynced[stat.Ino] = file
	}
	file.synced = min(file.synced, stat.Size)
	switch call.number {
	case unix.SYS_FTRUNCATE:
		file.synced = min(file.synced, int64(call.arguments[1]))
	case unix.SYS_PWRITE64:
		return true, file.remember(int64(call.arguments[3]), int64(call.arguments[2]))
	}
	return true, nil
}

// noteNames does nothing unless the path is a folder's.
func (d *volatileDisk) noteNames(folder string) {
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		var stat unix.Stat_t
		if path := filepath.Join(folder, entry.Name()); unix.Lstat(path, &stat) == nil {
			d.names[path] = stat.Ino
		}
	}
}

// nameIsSynced says whether a loss of power would be sure to leave a file where it is. It is for the function given to dieBefore.
func (d *volatileDisk) nameIsSynced(name string) bool {
	for ; name != "."; name = filepath.Dir(name) {
		var stat unix.Stat_t
		if unix.Lstat(d.home+name, &stat) == nil && d.names[d.home+name] != stat.Ino {
			return false
		}
	}
	return true
}

func hasInode(file *os.File, inode uint64) bool {
	var stat unix.Stat_t
	return unix.Fstat(int(file.Fd()), &stat) == nil && stat.Ino == inode
}

// syncsEachWrite says whether the file was opened with O_SYNC or O_DSYNC, as CometBFT opens the sign state.
func syncsEachWrite(link string) bool {
	info, _ := os.ReadFile(strings.Replace(link, "/fd/", "/fdinfo/", 1))
	_, rest, _ := strings.Cut(string(info), "flags:\t")
	octal, _, _ := strings.Cut(rest, "\n")
	flags, _ := strconv.ParseUint(octal, 8, 32)
	return flags&unix.O_DSYNC != 0
}

func (d *volatileDisk) forget(inode uint64) {
	if file := d.unsynced[inode]; file != nil {
		_ = file.Close()
		delete(d.unsynced, inode)
	}
}

func (d *volatileDisk) forgetAll() {
	for inode := range d.unsynced {
		d.forget(inode)
	}
}

// remember keeps the synced pages that a write is about to replace.
func (f *unsyncedFile) remember(offset, length int64) error {
	for at := offset / diskPage * diskPage; at < min(offset+length, f.synced); at += diskPage {
		if f.former[at] == nil {
			page := make([]byte, diskPage)
			n, err := f.ReadAt(page, at)
			if err != nil && !errors.Is(err, io.EOF) {
				return err
			}
			f.former[at] = page[:n]
		}
	}
	return nil
}

// dieBefore has the node stand still for good at the first write or sync, of any file, for which fatal is true.
// That is told how many of the file's bytes are not synced yet.
func (d *volatileDisk) dieBefore(fatal func(name string, unsynced int64) bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.fatal = fatal
}

func (d *volatileDisk) hasDied() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.dead
}

// A tear is what becomes of the bytes that were added to a file since it was last synced.
type tear string

const (
	tearNothing tear = "kept"
	tearAll     tear = "dropped"
	tearShort   tear = "cut"    // the file ends at one of their pages
	tearZeros   tear = "zeroed" // it has its new length, and reads as zeros from one of their pages on
	tearHole    tear = "holed"  // just one of their pages reads as zeros
)

// losePower tears every file that has unsynced bytes, and says how. Each page that was overwritten may go back to what it was.
// The node must have exited.
func (d *volatileDisk) losePower(t *testing.T, random *rand.Rand, draw func() tear) (done []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	byName := map[string]*unsyncedFile{}
	for _, file := range d.unsynced {
		path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd()))
		require.NoError(t, err)
		if !strings.HasSuffix(path, " (deleted)") {
			byName[strings.TrimPrefix(path, d.home)] = file
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		if what := byName[name].tear(t, random, draw()); what != "" && filepath.Base(name) != "LOG" { // LevelDB's diary
			done = append(done, name+":"+what)
		}
	}
	d.forgetAll()
	d.fatal, d.dead = nil, false
	return done
}

func (f *unsyncedFile) tear(t *testing.T, random *rand.Rand, how tear) (done string) {
	info, err := f.Stat()
	require.NoError(t, err)
	size, synced := info.Size(), min(f.synced, info.Size())
	for _, at := range slices.Sorted(maps.Keys(f.former)) {
		if page := f.former[at]; at < synced && how != tearNothing && (how == tearAll || random.IntN(2) == 0) {
			_, err := f.WriteAt(page[:min(int64(len(page)), synced-at)], at)
			require.NoError(t, err)
			done = " with old pages"
		}
	}
	if size == synced || how == tearNothing {
		return done
	}

	// If the first of these pages is lost, the disk has its former copy, with the synced bytes and nothing after them.
	first, last := synced/diskPage, (size-1)/diskPage
	page := first + random.Int64N(last-first+1)
	from, to := max(synced, page*diskPage), size
	switch how {
	case tearAll:
		from, err = synced, f.Truncate(synced)
	case tearShort:
		err = f.Truncate(from)
	case tearHole:
		to = min(size, (page+1)*diskPage)
		fallthrough
	default:
		_, err = f.WriteAt(make([]byte, to-from), from)
	}
	require.NoError(t, err)
	return fmt.Sprintf(" %s at %d (synced %d of %d)%s", how, from, synced, size, done)
}

// scribe writes some files, syncs parts of them, and exits.
const scribe = "scribe"

func init() {
	programs[scribe] = func(*cobra.Command) {
		write := func(name string, flags int, steps func(file *os.File)) {
			file, err := os.OpenFile(filepath.Join(os.Args[slices.Index(os.Args, "--home")+1], name), os.O_CREATE|os.O_RDWR|flags, 0o600)
			if err != nil {
				panic(err)
			}
			_, _ = file.WriteString("first")
			steps(file)
		}
		write("unsynced", 0, func(*os.File) {})
		write("always synced", os.O_SYNC, func(*os.File) {})
		write("appended", 0, func(file *os.File) { _ = file.Sync(); _, _ = file.WriteString(", second") })
		write("overwritten", 0, func(file *os.File) { _ = file.Sync(); _, _ = file.WriteAt([]byte("second"), 0) })
		write("synced twice", 0, func(file *os.File) { _ = file.Sync(); _, _ = file.WriteAt([]byte("second"), 0); _ = file.Sync() })
		write("temporary", 0, func(file *os.File) { _ = os.Rename(file.Name(), file.Name()+", renamed") })
		os.Exit(0)
	}
}

func TestAVolatileDiskLosesWhatWasNotSyncedAndNothingElse(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	p.kind = scribe
	disk := newVolatileDisk(p)
	start(p)
	p.cmd = nil
	require.NoError(t, <-p.exited)

	disk.losePower(t, rand.New(rand.NewPCG(1, 1)), func() tear { return tearAll })
	for name, want := range map[string]string{
		"unsynced": "", "always synced": "first", "appended": "first", "overwritten": "first", "synced twice": "second", "temporary, renamed": "",
	} {
		content, err := os.ReadFile(p.path(name))
		require.NoError(t, err)
		require.Equal(t, want, string(content), name)
	}
}
