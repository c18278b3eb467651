# shellcheck shell=bash
# Runs commands in a root folder as if it were a machine of its own. It needs the superuser.

# in_root ROOT COMMAND...   Whatever it starts ends with it. The only network is a loopback of its own.
in_root() {
  # shellcheck disable=SC2016  # The inner shell fills these in.
  unshare --mount --pid --net --uts --fork --kill-child bash -ec '
    root=$1
    shift
    hostname localhost
    ip link set lo up
    ip address add 127.0.0.2/8 dev lo # With only 127.0.0.1, getaddrinfo() gives Slurm no address.
    mkdir -p "$root"/{proc,sys,dev,tmp,checks,run/pagepool}
    mount -t proc proc "$root/proc"
    mount -t sysfs -o ro sysfs "$root/sys"
    mount -t tmpfs -o mode=755 dev "$root/dev"
    cp -a /dev/{null,zero,random,urandom} "$root/dev"
    ln -s /proc/self/fd "$root/dev/fd"
    install -d -m 1777 "$root/dev/shm" "$root/tmp"
    mount -t tmpfs memory "$root/run/pagepool" # As run-pagepool.mount does.
    mount --bind -o ro tests/installed "$root/checks"
    exec chroot "$root" /usr/bin/env -i PATH=/usr/sbin:/usr/bin:/sbin:/bin HOME=/root "$@"' in_root "$@"
}
