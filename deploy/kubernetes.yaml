# One agent in each pod, and two gateways, for Kubernetes 1.30 or later. docs/deployment.md has
# the commands that create the ConfigMaps and Secrets.
apiVersion: v1
kind: Service
metadata: {name: puckett}
spec:
  # It gives each pod a host name that follows its address. Nodes become ready only by reaching each other.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: puckett}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: puckett}
spec:
  serviceName: puckett
  # Any multiple of three. Pod i is a host in zone i mod 3.
  replicas: 3
  # OrderedReady would wait for the first pod, which is not ready without a second.
  podManagementPolicy: Parallel
  # With Parallel, a RollingUpdate deletes a pod while another is unready, and ignores the PodDisruptionBudget.
  # rollout.sh evicts the pods instead. The null removes the default of an existing StatefulSet.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  selector:
    matchLabels: {app.kubernetes.io/name: puckett}
  template:
    metadata:
      labels: {app.kubernetes.io/name: puckett}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: puckett}
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: topology.kubernetes.io/zone
                labelSelector:
                  matchLabels: {app.kubernetes.io/name: puckett}
      containers:
        - name: agent
          image: puckett
          imagePullPolicy: IfNotPresent
          args: [agent, /var/lib/puckett, --stop-nodes, --seed, /etc/seed, --join-file, /etc/invitations/$(POD_NAME)]
          livenessProbe: {httpGet: {path: /healthz, port: 7398, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: 7398, scheme: HTTPS}, timeoutSeconds: 3, periodSeconds: 2}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
            # The pod's name in the cluster. A new pod may start before DNS has its address.
            - {name: PUCKETT_HOST, value: $(POD_NAME).puckett.$(NAMESPACE).svc}
            - name: PUCKETT_INITIALIZE
              valueFrom:
                secretKeyRef: {name: puckett-seed, key: initialize, optional: true}
          # The nodes of the pod divide its memory limit.
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: state, mountPath: /var/lib/puckett}
            - {name: seed, mountPath: /etc/seed, readOnly: true}
            - {name: invitations, mountPath: /etc/invitations, readOnly: true}
      volumes:
        - name: seed
          secret:
            secretName: puckett-seed
            optional: true
            defaultMode: 0440
            items:
              - {key: cluster.yaml, path: cluster.yaml}
              - {key: ca.pem, path: credentials/ca.pem}
              - {key: node.pem, path: credentials/node.pem}
              - {key: node-key.pem, path: credentials/node-key.pem}
              - {key: tokens.json, path: credentials/tokens.json}
              - {key: admin.token, path: credentials/admin.token}
              - {key: write.token, path: credentials/write.token}
              - {key: read.token, path: credentials/read.token}
        - {name: invitations, secret: {secretName: puckett-invitations, optional: true, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: puckett}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: puckett}
---
apiVersion: v1
kind: Service
metadata: {name: puckett-gateway}
spec:
  selector: {app.kubernetes.io/name: puckett-gateway}
  ports: [{name: api, port: 7399}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: puckett-gateway}
spec:
  replicas: 2
  selector:
    matchLabels: {app.kubernetes.io/name: puckett-gateway}
  template:
    metadata:
      labels: {app.kubernetes.io/name: puckett-gateway}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: gateway
          image: puckett
          imagePullPolicy: IfNotPresent
          args: [gateway, --listen, ":7399", --tls-certificate, /etc/gateway/gateway.pem, --tls-key, /etc/gateway/gateway-key.pem]
          env:
            - {name: PUCKETT_TOKEN_FILE, value: /etc/gateway/gateway.token}
          livenessProbe: {httpGet: {path: /healthz, port: 7399, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: 7399, scheme: HTTPS}, timeoutSeconds: 3, periodSeconds: 5}
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: gateway, mountPath: /var/lib/puckett/cluster.yaml, subPath: cluster.yaml, readOnly: true}
            - {name: gateway, mountPath: /var/lib/puckett/catalog.json, subPath: catalog.json, readOnly: true}
            # The gateway writes the tokens that it gets from the agents here.
            - {name: credentials, mountPath: /var/lib/puckett/credentials}
            - {name: gateway, mountPath: /var/lib/puckett/credentials/ca.pem, subPath: ca.pem, readOnly: true}
            - {name: gateway, mountPath: /etc/gateway, readOnly: true}
      volumes:
        - {name: credentials, emptyDir: {}}
        # A gateway gets neither the node key nor the secret of any caller's token.
        - {name: gateway, secret: {secretName: puckett-gateway, defaultMode: 0440}}
