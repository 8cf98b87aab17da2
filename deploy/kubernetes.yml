# Three nodes with tokens and TLS. This has never been applied to a cluster: README.md beside it says
# what has been checked, and how to make the secrets. Nodes have no state, so a Deployment will do.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: freshet
spec:
  replicas: 3
  selector:
    matchLabels: {app: freshet}
  # A new node is there to take shards before an old one hands its own over.
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  minReadySeconds: 10
  template:
    metadata:
      labels: {app: freshet}
    spec:
      serviceAccountName: freshet
      # Or the Service named freshet would put variables of its own among the FRESHET_ ones.
      enableServiceLinks: false
      # The pause below, then at most 20 s to hand over, 15 for clients to finish, and 3 to leave.
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: freshet}
      containers:
        - name: freshet
          image: freshet:0.1.0 # Where you have pushed it.
          ports:
            - {name: clients, containerPort: 4437}
            - {name: admin, containerPort: 4438}
            - {name: peers, containerPort: 4439}
          # FRESHET_SQL, and the AWS_ keys unless the service account has a role.
          envFrom:
            - secretRef: {name: freshet}
          env:
            - {name: FRESHET_STORE, value: "s3://BUCKET/PREFIX"}
            - {name: AWS_REGION, value: eu-west-1}
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
            # Kubernetes copies this label from the machine to the pod, from version 1.35. Before
            # that, run one Deployment for each zone, with a nodeSelector and the zone's name here.
            - name: FRESHET_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            - {name: FRESHET_PEER_LISTEN, value: "0.0.0.0:4439"}
            - {name: FRESHET_ADVERTISE, value: "$(POD_IP):4439"}
            # Pods come and go, so the certificate names the Service, and clients are sent there.
            - {name: FRESHET_URL, value: "https://freshet.default.svc:4437"}
            - {name: FRESHET_PEER_NAME, value: freshet.default.svc}
            - {name: FRESHET_PEER_CA, value: /etc/freshet/tls/ca.crt}
            - {name: FRESHET_TLS_CERT, value: /etc/freshet/tls/tls.crt}
            - {name: FRESHET_TLS_KEY, value: /etc/freshet/tls/tls.key}
            - {name: FRESHET_AUTH_KEYS, value: /etc/freshet/auth/auth-keys.json}
            - {name: FRESHET_THREADS, value: "4"}
            - {name: FRESHET_MEMORY, value: 6GiB}
            - {name: FRESHET_LOG_FORMAT, value: json}
          # No limit on CPU: a throttled node looks paused, and a paused one loses its shards.
          resources:
            requests: {cpu: 4, memory: 8Gi}
            limits: {memory: 8Gi}
          # /health answers while a node waits for its database, which no restart would mend.
          livenessProbe:
            httpGet: {path: /health, port: admin, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: admin, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          # A handover can be over before the Service has stopped sending clients here.
          lifecycle:
            preStop:
              exec: {command: [sleep, "10"]}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/freshet/tls, readOnly: true}
            - {name: auth, mountPath: /etc/freshet/auth, readOnly: true}
      volumes:
        - {name: tls, secret: {secretName: freshet-tls}}
        - {name: auth, configMap: {name: freshet-auth}}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: freshet
automountServiceAccountToken: false
---
apiVersion: v1
kind: Service
metadata:
  name: freshet
spec:
  selector: {app: freshet}
  ports:
    - {name: clients, port: 4437, targetPort: clients}
---
# Names every pod, ready or not, for Prometheus.
apiVersion: v1
kind: Service
metadata:
  name: freshet-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: freshet}
  ports:
    - {name: admin, port: 4438, targetPort: admin}
---
# No record depends on it. It keeps the others from having to carry two nodes' load at once.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: freshet
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: freshet}
