{{- if .Values.gateway.replicas }}
{{- $labels := include "leasehold.labels" (list . "gateway") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- $labels | nindent 4 }}
spec:
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: gateway, port: 7500}
---
{{ include "leasehold.budget" (list . "gateway") }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ .Values.gateway.replicas }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "leasehold.pod" (list . .Values.gateway) | nindent 6 }}
      # The pause below, and the gateway's --grace of 20 s.
      terminationGracePeriodSeconds: 30
      topologySpreadConstraints:
        - topologyKey: {{ quote .Values.zoneLabel }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - name: gateway
          {{- include "leasehold.container" (list . .Values.gateway) | nindent 10 }}
          args:
            - gateway
            - --listen=0.0.0.0:7500
            - --endpoints={{ include "leasehold.endpoints" (list . 1) }}
            - --tls=/etc/leasehold/tls
            - --metrics=0.0.0.0:9500
            {{- with .Values.cluster }}
            - {{ printf "--cluster=%s" . | quote }}
            {{- end }}
            {{- range .Values.gateway.flags }}
            - {{ quote . }}
            {{- end }}
          # Until the Service has dropped it, new connections still arrive.
          lifecycle:
            preStop:
              sleep: {seconds: 5}
          ports:
            - {name: gateway, containerPort: 7500}
            - {name: metrics, containerPort: 9500}
          volumeMounts:
            - {name: tls, mountPath: /etc/leasehold/tls, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: {{ quote .Values.gateway.tlsSecret }}, defaultMode: 0440}
{{- end }}
