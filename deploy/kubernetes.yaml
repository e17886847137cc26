# Four nodes, each on a machine of its own. docs/kubernetes.md has the commands that make their keys and found their world.
apiVersion: v1
kind: ConfigMap
metadata:
  name: lanternfall-hosts
data:
  hosts: |
    lanternfall-1.lanternfall-nodes
    lanternfall-2.lanternfall-nodes
    lanternfall-3.lanternfall-nodes
    lanternfall-4.lanternfall-nodes
---
# Gives each pod the name that the hosts file uses. Nodes must reach each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: lanternfall-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: lanternfall }
  ports:
    - { name: https, port: 7400 }
    - { name: binary, port: 7401 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lanternfall
spec:
  serviceName: lanternfall-nodes
  replicas: 4
  ordinals: { start: 1 }
  # No node is ready alone, so all must start together.
  podManagementPolicy: Parallel
  # A rolling update of parallel pods does not wait for those with lower numbers, so it could take a second pod down.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: lanternfall }
  template:
    metadata:
      labels: { app: lanternfall }
    spec:
      securityContext: { runAsUser: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch }
      # The four copies of a shard protect nothing if two of them share a machine.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: lanternfall }
      containers:
        - name: node
          image: lanternfall
          env:
            - name: ID
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" }
          args:
            - node
            - --host=lanternfall-$(ID).lanternfall-nodes
            - --hosts=/etc/lanternfall/hosts
            - --credentials=/keys
            - --dir=/data/node
            - --bind=0.0.0.0
          ports:
            - { name: https, containerPort: 7400 }
            - { name: binary, containerPort: 7401 }
          # A node sizes its shards' budgets by the memory limit. A limit on CPU would pause it, so there is none.
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          readinessProbe:
            httpGet: { scheme: HTTPS, port: https, path: /readyz }
            periodSeconds: 2
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: keys, mountPath: /keys, readOnly: true }
            - { name: hosts, mountPath: /etc/lanternfall, readOnly: true }
      volumes:
        - name: keys
          secret: { secretName: lanternfall-keys, defaultMode: 0440 }
        - name: hosts
          configMap: { name: lanternfall-hosts }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 20Gi }
---
# A shard serves while three of its four members are up, so maintenance may take one pod at a time.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lanternfall
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: lanternfall }
