{{/* Takes the root and "node" or "gateway". */}}
{{- define "leasehold.labels" -}}
app.kubernetes.io/name: leasehold
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* What follows a pod's name in a node's address. */}}
{{- define "leasehold.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}:7400
{{- end }}

{{/* Takes the root, and how many nodes of each zone to list. */}}
{{- define "leasehold.endpoints" -}}
{{- $root := first . }}
{{- $addresses := list }}
{{- range $ordinal := until (int (last .)) }}
{{- range $root.Values.zones }}
{{- $addresses = append $addresses (printf "%s-%s-%d.%s" $root.Release.Name . $ordinal (include "leasehold.domain" $root)) }}
{{- end }}
{{- end }}
{{- join "," $addresses }}
{{- end }}

{{/* Both take the root, and the values of the nodes or the gateways. */}}
{{- define "leasehold.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson (first .).Values.imagePullSecrets }}
tolerations: {{ toJson (last .).tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  # Otherwise each mount changes every file, and the folder then counts as a copy.
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "leasehold.container" -}}
image: {{ (first .).Values.image | quote }}
resources: {{ toJson (last .).resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
# A node answers only once it has read its log.
startupProbe:
  httpGet: {path: /health, port: metrics}
  periodSeconds: 1
  timeoutSeconds: 3
  failureThreshold: 1800
livenessProbe:
  httpGet: {path: /health, port: metrics}
  periodSeconds: 10
  timeoutSeconds: 3
  failureThreshold: 6
readinessProbe:
  httpGet: {path: /ready, port: metrics}
  periodSeconds: 2
  timeoutSeconds: 3
  failureThreshold: 2
{{- end }}

{{- define "leasehold.budget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ (first .).Release.Name }}-{{ last . }}
  labels: {{- include "leasehold.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "leasehold.labels" . | nindent 6 }}
{{- end }}
