{{- /* A Deployment and its autoscaler for each zone, or one of each for all. Nodes have no state. */}}
{{- $zones := .Values.zones | default (list "") }}
{{- $scaling := .Values.autoscaling }}
{{- if gt (int $scaling.minNodes) (int $scaling.maxNodes) }}
{{- fail "make autoscaling.maxNodes at least autoscaling.minNodes" }}
{{- end }}
{{- range $zone := $zones }}
{{- with $ }}
{{- $name := list (include "freshet.name" .) $zone | compact | join "-" }}
{{- $selector := include "freshet.selector" . | fromYaml }}
{{- $machines := deepCopy .Values.nodeSelector }}
{{- $env := include "freshet.env" . | fromYaml }}
{{- $_ := set $selector "freshet/zone" ($zone | default "any") }}
{{- if $zone }}
{{- $_ = set $machines "topology.kubernetes.io/zone" $zone }}
{{- $_ = set $env "FRESHET_ZONE" $zone }}
{{- end }}
{{- $env = mergeOverwrite $env .Values.env }}
{{- $scheme := include "freshet.scheme" . | upper }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- include "freshet.labels" . | nindent 4 }}
spec:
  # The number of replicas is the autoscaler's alone, so that no upgrade resets it.
  selector:
    matchLabels: {{ toJson $selector }}
  # A new node is there to take shards before an old one hands its own over.
  strategy:
    type: RollingUpdate
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  minReadySeconds: 10
  template:
    metadata:
      labels: {{ merge dict $selector .Values.podLabels | toJson }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      {{- include "freshet.pod" . | nindent 6 }}
      # FRESHET_STOP_DELAY may be raised to 65 s. Then clients have 15 s to finish, and the node 5 to leave.
      terminationGracePeriodSeconds: 120
      nodeSelector: {{ toJson $machines }}
      # These are preferences, so that the pods of a lost zone or machine can start elsewhere.
      topologySpreadConstraints:
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ toJson $selector }}
          # Pods that an update is about to stop do not count.
          matchLabelKeys: [pod-template-hash]
        {{- end }}
      containers:
        - name: freshet
          {{- include "freshet.container" . | nindent 10 }}
          args: [serve]
          ports:
            - {name: clients, containerPort: 4437}
            - {name: admin, containerPort: 4438}
            - {name: peers, containerPort: 4439}
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
            {{- if not $env.FRESHET_ZONE }}
            # Kubernetes copies this label from the machine to the pod, from version 1.35.
            - name: FRESHET_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            {{- end }}
            {{- include "freshet.variables" $env | nindent 12 }}
          # No limit on CPU: a throttled node looks paused, and a paused one loses its shards.
          resources:
            requests: {cpu: {{ quote .Values.cpus }}, memory: {{ .Values.memoryGiB }}Gi}
            limits: {memory: {{ .Values.memoryGiB }}Gi}
          # /health answers while a node waits for its database, which no restart would mend.
          livenessProbe:
            httpGet: {path: /health, port: admin, scheme: {{ $scheme }}}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: admin, scheme: {{ $scheme }}}
            periodSeconds: 1
            timeoutSeconds: 2
            failureThreshold: 2
      {{- if or .Values.tlsSecret .Values.authConfigMap }}
          volumeMounts:
            {{- if .Values.tlsSecret }}
            - {name: tls, mountPath: /etc/freshet/tls, readOnly: true}
            {{- end }}
            {{- if .Values.authConfigMap }}
            - {name: auth, mountPath: /etc/freshet/auth, readOnly: true}
            {{- end }}
      volumes:
        {{- with .Values.tlsSecret }}
        - {name: tls, secret: {secretName: {{ quote . }}}}
        {{- end }}
        {{- with .Values.authConfigMap }}
        - {name: auth, configMap: {name: {{ quote . }}}}
        {{- end }}
      {{- end }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
  labels: {{- include "freshet.labels" . | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $name }}}
  minReplicas: {{ divf $scaling.minNodes (len $zones) | ceil | int }}
  maxReplicas: {{ divf $scaling.maxNodes (len $zones) | ceil | int }}
  # Memory is mostly a cache, and so says nothing about the load.
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: {{ $scaling.cpuPercent }}}
  behavior:
    # The seconds of work after a failover are no reason for more nodes.
    scaleUp:
      stabilizationWindowSeconds: 30
    # A node that leaves moves its shards and its readers, and its caches are lost.
    scaleDown:
      stabilizationWindowSeconds: 600
      policies:
        - {type: Pods, value: 1, periodSeconds: 120}
{{- end }}
{{- end }}
