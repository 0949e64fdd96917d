{{/*
What keepers and workers share. Each template takes a group: its values, with `release`, `name` and
`role` added. Pod N of a group runs the node NAME-N.
*/}}

{{- define "twinrun.labels" -}}
app.kubernetes.io/name: twinrun
app.kubernetes.io/instance: {{ quote .release }}
app.kubernetes.io/component: {{ quote .name }}
{{- end }}

{{- define "twinrun.metadata" -}}
name: {{ .release }}-{{ .name }}
labels: {{- include "twinrun.labels" . | nindent 2 }}
{{- end }}

{{- define "twinrun.serviceAndBudget" -}}
apiVersion: v1
kind: Service
metadata: {{- include "twinrun.metadata" . | nindent 2 }}
spec:
  clusterIP: None
  # A keeper becomes ready only once its peers have reached it.
  publishNotReadyAddresses: true
  selector: {{- include "twinrun.labels" . | nindent 4 }}
  ports:
    - {name: metrics, port: 7480}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "twinrun.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "twinrun.labels" . | nindent 6 }}
{{- end }}

{{- define "twinrun.statefulSet" -}}
replicas: {{ .replicas }}
minReadySeconds: {{ .minReadySeconds }}
serviceName: {{ .release }}-{{ .name }}
# No keeper is ready alone, so they must start together. Updates still go one pod at a time.
podManagementPolicy: Parallel
selector:
  matchLabels: {{- include "twinrun.labels" . | nindent 4 }}
{{- end }}

{{/* It takes the volume's name and its `storage` in place of a group. */}}
{{- define "twinrun.claim" -}}
volumeClaimTemplates:
  - metadata: {name: {{ first . }}}
    spec:
      accessModes: [ReadWriteOnce]
      {{- with (last .).class }}
      storageClassName: {{ quote . }}
      {{- end }}
      resources:
        requests: {storage: {{ quote (last .).size }}}
{{- end }}

{{- define "twinrun.podMetadata" -}}
labels: {{- include "twinrun.labels" . | nindent 2 }}
{{- with .annotations }}
annotations: {{- toYaml . | nindent 2 }}
{{- end }}
{{- end }}

{{/* It ends in the list of volumes, which the caller may continue. */}}
{{- define "twinrun.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
# The program is then not process 1, for which the kernel drops signals that have no handler.
shareProcessNamespace: true
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  runAsGroup: 7400
  fsGroup: 7400
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "twinrun.labels" . | nindent 12 }}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: {{ .zoneSpread }}
    labelSelector:
      matchLabels: {{- include "twinrun.labels" . | nindent 8 }}
{{- with pick . "nodeSelector" "tolerations" "priorityClassName" "imagePullSecrets" }}
{{ toYaml . }}
{{- end }}
volumes:
  - name: config
    configMap: {name: {{ quote .release }}}
  - name: credentials
    projected:
      defaultMode: 0440
      sources:
        - secret: {name: {{ .release }}-{{ .name }}}
        - secret: {name: {{ .release }}-{{ .name }}.more, optional: true}
  {{- with .volumes }}{{ toYaml . | nindent 2 }}{{ end }}
{{- end }}

{{/* It ends in the list of variables, which the caller may continue. */}}
{{- define "twinrun.container" -}}
image: {{ required (printf "set %ss.image to an image made with deploy/Containerfile" .role) .image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
ports:
  - {name: metrics, containerPort: 7480}
{{- with pick . "resources" "envFrom" }}
{{ toYaml . }}
{{- end }}
env:
  - name: POD_INDEX
    valueFrom:
      fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
  # Pods on one node fail together, and so must never run two copies of anything.
  - name: TWINRUN_MACHINE
    valueFrom:
      fieldRef: {fieldPath: spec.nodeName}
  # Kubernetes 1.35 and later copy this label from the node. Earlier ones leave it empty.
  - name: TWINRUN_ZONE
    valueFrom:
      fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
  - {name: TWINRUN_CREDENTIALS, value: /etc/twinrun/node.pem}
  - {name: TWINRUN_CONFIG, value: /etc/twinrun/config/twinrun.toml}
  - {name: TWINRUN_LOG_FORMAT, value: json}
  {{- with .env }}{{ toYaml . | nindent 2 }}{{ end }}
{{- end }}

{{/*
All pods of a StatefulSet share their secrets. Each sees only its own file, or one worker could pose as a
whole crew. Kubernetes renews a file that is mounted in this way only when its pod restarts.
*/}}
{{- define "twinrun.mounts" -}}
- {name: config, mountPath: /etc/twinrun/config, readOnly: true}
- {name: credentials, mountPath: /etc/twinrun/node.pem, subPathExpr: "{{ .name }}-$(POD_INDEX).pem", readOnly: true}
{{- with .volumeMounts }}
{{ toYaml . }}
{{- end }}
{{- end }}
