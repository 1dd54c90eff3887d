#!/bin/sh
# Runs its arguments, which are an engine's command, with an empty file system over the data of each
# replica below $STATE_DIRECTORY. The user id stays the same, as a link on shared memory requires.
# shellcheck disable=SC2016
exec unshare --map-current-user --keep-caps --mount sh -ec '
  for partition in "${STATE_DIRECTORY:?}" "$STATE_DIRECTORY"/partition-*; do
    for data in "$partition"/replica-*/data "$partition"/spare-*/replica-*/data; do
      [ ! -d "$data" ] || mount -t tmpfs -o ro,mode=0 none "$data"
    done
  done
  exec setpriv --inh-caps=-all --ambient-caps=-all "$@"' sh "$@"
