{{- $labels := include "leasehold.labels" (list . "node") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  # A node becomes ready only once its peers have dialled it.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: node, port: 7400}
    - {name: metrics, port: 9400}
---
{{ include "leasehold.budget" (list . "node") }}
{{- range $zone := .Values.zones }}
{{- $name := printf "%s-%s" $.Release.Name $zone }}
{{- if gt (len $name) 52 }}
{{- fail (printf "%s is too long a name for a StatefulSet: shorten the release's name" $name) }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ $.Values.node.perZone }}
  serviceName: {{ $.Release.Name }}-nodes
  podManagementPolicy: Parallel
  # A rolling update ignores the disruption budget, and would restart a node in every zone at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
      leasehold/zone: {{ quote $zone }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
        leasehold/zone: {{ quote $zone }}
    spec:
      {{- include "leasehold.pod" (list $ $.Values.node) | nindent 6 }}
      terminationGracePeriodSeconds: 30
      nodeSelector:
        {{ quote $.Values.zoneLabel }}: {{ quote $zone }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      containers:
        - name: node
          {{- include "leasehold.container" (list $ $.Values.node) | nindent 10 }}
          args:
            - node
            # The node makes its folder private. The volume's root must stay as fsGroup has left it.
            - --dir=/var/lib/leasehold/data
            - --listen=0.0.0.0:7400
            - --advertise=$(POD_NAME).{{ include "leasehold.domain" $ }}
            - --zone={{ $zone }}
            - --tls=/etc/leasehold/tls
            - --metrics=0.0.0.0:9400
            {{- with $.Values.cluster }}
            - {{ printf "--cluster=%s" . | quote }}
            {{- end }}
            {{- range $.Values.node.flags }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # These two are for `kubectl exec`.
            - name: LEASEHOLD_ENDPOINTS
              value: {{ include "leasehold.endpoints" (list $ $.Values.node.perZone) }}
            - name: LEASEHOLD_TLS
              value: /etc/leasehold/tls
          ports:
            - {name: node, containerPort: 7400}
            - {name: metrics, containerPort: 9400}
          volumeMounts:
            - {name: data, mountPath: /var/lib/leasehold}
            - {name: marker, mountPath: /dev/shm}
            - {name: tls, mountPath: /etc/leasehold/tls, readOnly: true}
      volumes:
        # It outlasts a crash of the container, though not the pod.
        - name: marker
          emptyDir: {medium: Memory}
        - name: tls
          secret: {secretName: {{ quote $.Values.node.tlsSecret }}, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.node.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ quote $.Values.node.storage }}
{{- end }}
