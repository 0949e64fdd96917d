apiVersion: v2
name: twinrun
description: The keepers and workers of one Twinrun cluster
version: 0.7.0
# Pods find their credentials by the label apps.kubernetes.io/pod-index.
kubeVersion: ">=1.28.0-0"
