apiVersion: v2
name: freshet
description: A stream server whose nodes keep nothing on disk
type: application
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.27.0-0"
