{{- $group := merge (dict "release" .Release.Name "name" "keeper" "role" "keeper") .Values.keepers }}
{{- $set := printf "%s-keeper" .Release.Name }}
{{- $domain := printf "%s.$(POD_NAMESPACE).svc:7400" $set -}}
{{ include "twinrun.serviceAndBudget" $group }}
---
# For callers. It has only the keepers that are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "twinrun.labels" (dict "release" .Release.Name "name" "api") | nindent 4 }}
spec:
  selector: {{- include "twinrun.labels" $group | nindent 4 }}
  ports:
    - {name: links, port: 7400}
    - {name: https, port: 7480}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "twinrun.metadata" $group | nindent 2 }}
spec:
  {{- include "twinrun.statefulSet" $group | nindent 2 }}
  {{- if $group.idle }}
  # Setting `idle` by mistake stops no keeper that runs.
  updateStrategy: {type: OnDelete}
  {{- else }}
  # With no partition, a deleted pod can come back with its old settings.
  updateStrategy: {type: RollingUpdate, rollingUpdate: {partition: 0}}
  {{- end }}
  {{- include "twinrun.claim" (list "data" $group.storage) | nindent 2 }}
  template:
    metadata: {{- include "twinrun.podMetadata" $group | nindent 6 }}
    spec:
      # A keeper hands over its leaderships on SIGTERM, and gives that 10 seconds.
      terminationGracePeriodSeconds: 20
      {{- include "twinrun.pod" $group | nindent 6 }}
        - name: site
          configMap: {name: kube-root-ca.crt}
      containers:
        - name: keeper
          {{- if $group.idle }}
          command: [sleep, infinity]
          {{- else }}
          args: {{ prepend $group.args "keeper" | toJson }}
          {{- end }}
          # It passes once the keeper votes in all its shards, so updates and evictions wait for that.
          # It goes on passing while one of them serves, so a stopped shard does not empty the service.
          # There is no liveness probe, which would kill a keeper that waits for its peers.
          readinessProbe:
            httpGet: {path: /healthz/voting, port: 7480, scheme: HTTPS}
            {{- if semverCompare "<1.34-0" .Capabilities.KubeVersion.Version }}
            # These versions ignore minReadySeconds when they update pods that start together.
            initialDelaySeconds: {{ $group.minReadySeconds }}
            {{- end }}
            periodSeconds: 1
            timeoutSeconds: 3
          volumeMounts:
            {{- include "twinrun.mounts" $group | nindent 12 }}
            - {name: site, mountPath: /etc/twinrun/site, readOnly: true}
            - {name: data, mountPath: /var/lib/twinrun}
          {{- include "twinrun.container" $group | nindent 10 }}
            - name: POD_NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
            # The next two hold back copies of volumes that have no serial number: in another
            # namespace, and in another Kubernetes cluster. Neither changes when a pod moves.
            - {name: TWINRUN_ADVERTISE, value: "{{ $set }}-$(POD_INDEX).{{ $domain }}"}
            - {name: TWINRUN_MACHINE_ID_FILE, value: /etc/twinrun/site/ca.crt}
            # A restore needs an empty folder, and a volume's top has lost+found.
            - {name: TWINRUN_DATA_DIR, value: /var/lib/twinrun/data}
            # A restore from an archive replays it in a temporary folder, and the root is read-only.
            - {name: TMPDIR, value: /var/lib/twinrun}
            - {name: TWINRUN_HTTP, value: "0.0.0.0:7480"}
            # For commands run by `kubectl exec`.
            - name: TWINRUN_SEEDS
              value: {{ $set }}-0.{{ $domain }},{{ $set }}-1.{{ $domain }},{{ $set }}-2.{{ $domain }}
            - {name: TWINRUN_CA, value: /etc/twinrun/config/ca.pem}
            - {name: TWINRUN_TOKEN_FILE, value: /dev/stdin}
