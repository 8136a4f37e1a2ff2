// Runs the program INIT as if on a kernel that lacks PIDFD_GET_INFO. With NO_PTRACE, nothing can be traced either.
// With NO_BPF, no BPF program can be loaded, and with NO_PERF no tracepoint counted. With PRELOAD, INIT loads that library.
// With LINUX_5_15, there is no `cachestat` and no SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV.
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define UNLESS(value, skipped) BPF_JUMP(BPF_JMP | BPF_JEQ, value, 0, skipped)
#define FAIL(error) BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | error)

int main(int count, char **arguments) {
  struct sock_filter filter[] = {
      LOAD(nr),
#ifdef NO_PTRACE
      UNLESS(SYS_ptrace, 1), FAIL(EPERM),
#endif
#ifdef LINUX_5_15
      UNLESS(451, 1), FAIL(ENOSYS),
      UNLESS(SYS_seccomp, 4), LOAD(args[1]), BPF_JUMP(BPF_JMP | BPF_JSET, 1 << 5, 0, 1), FAIL(EINVAL),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
#endif
#ifdef NO_PERF
      UNLESS(SYS_perf_event_open, 1), FAIL(EPERM),
#endif
#ifdef NO_BPF
      UNLESS(SYS_bpf, 1), FAIL(EPERM),
#endif
      // The request's type and number, without its size.
      UNLESS(SYS_ioctl, 4), LOAD(args[1]), BPF_STMT(BPF_ALU | BPF_AND, 0xffff), UNLESS(0xff0b, 1), FAIL(ENOTTY),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
  };
#ifdef PRELOAD
  setenv("LD_PRELOAD", PRELOAD, 1);
#endif
  struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
  return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) || execv(INIT, arguments);
}
