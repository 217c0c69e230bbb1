# The Debian package. release.sh sets the variables.
name: tallylog
version: ${VERSION}
arch: ${ARCH}
section: net
maintainer: ${MAINTAINER}
description: |
  Message log whose consumer groups keep working when brokers lie
  One program is the broker, the store, the relay, the gateway, the
  command-line client and the console.
contents:
  - { src: "${STAGE}/tallylog", dst: /usr/bin/tallylog, expand: true }
  - { src: "${STAGE}/completions/tallylog.bash", dst: /usr/share/bash-completion/completions/tallylog, expand: true }
  - { src: "${STAGE}/completions/tallylog.zsh", dst: /usr/share/zsh/vendor-completions/_tallylog, expand: true }
  - { src: "${STAGE}/completions/tallylog.fish", dst: /usr/share/fish/vendor_completions.d/tallylog.fish, expand: true }
  - { src: "*.md", dst: /usr/share/doc/tallylog/ }
  - { src: "${STAGE}/changelog.Debian.gz", dst: /usr/share/doc/tallylog/changelog.Debian.gz, expand: true }
  - { src: packaging/debian/copyright, dst: /usr/share/doc/tallylog/copyright }
  - { src: docs/, dst: /usr/share/doc/tallylog/docs/ }
  - { src: monitoring/, dst: /usr/share/doc/tallylog/monitoring/ }
  - { src: packaging/debian/*.service, dst: /lib/systemd/system/ }
  - { src: packaging/debian/hardening.conf, dst: /lib/systemd/system/tallylog-broker.service.d/hardening.conf }
  - { src: packaging/debian/hardening.conf, dst: /lib/systemd/system/tallylog-relay.service.d/hardening.conf }
  - { src: packaging/debian/hardening.conf, dst: /lib/systemd/system/tallylog-store.service.d/hardening.conf }
  - { src: packaging/debian/hardening.conf, dst: /lib/systemd/system/tallylog-kafka.service.d/hardening.conf }
  - { src: packaging/debian/users.conf, dst: /usr/lib/sysusers.d/tallylog.conf }
  - { src: packaging/debian/folders.conf, dst: /usr/lib/tmpfiles.d/tallylog.conf }
  - { src: packaging/debian/network.conf, dst: /usr/lib/sysctl.d/60-tallylog.conf }
depends:
  - systemd | systemd-sysusers
  - systemd | systemd-tmpfiles
umask: 0o022
scripts:
  postinstall: packaging/debian/postinst
  preremove: packaging/debian/prerm
