# What follows from a node's role and name. Each node is one of Ansible's hosts, also where several share a machine.

ansible_become: true
ansible_pipelining: true
# Without this, a command on a machine that has died would wait for as long as TCP does.
ansible_ssh_extra_args: -o ServerAliveInterval=5

camera: "{{ role == 'encoder' }}"
unit: "{{ 'kestrel-' ~ inventory_hostname if camera else 'kestrel@' ~ role }}"
user: "{{ 'kestrel-edge' if role == 'edge' else 'kestrel' }}"
folder: /var/lib/kestrel/{{ role }}
hall_folder: "{{ hall | realpath }}/{{ role if role in ['encoder', 'locator'] else inventory_hostname }}"
operator: "--dir={{ hall | realpath }}/operator"
# It exists while a drain of the node is the playbook's own, so that the next run undoes the drain of one that was cut short.
drain_mark: "{{ hall_folder }}/drained-by-playbook"
# It names the machine on which the playbook last started the node.
machine_note: "{{ hall_folder }}/machine"
# What the node's data folder holds on this machine: the mark that `kestrel init` left, or the disk of a node that has run here.
data_here: "{{ query('lines', 'ls -A ' ~ (hall_folder ~ '/data') | quote) if (hall_folder ~ '/data') is directory else [] }}"
mark: "{{ {'controller': 'found', 'origin': 'complete'}.get(role, '') }}"
role_has_served: "{{ groups[role ~ 's'] | map('extract', hostvars, 'has_served') | select | list != [] }}"

# tasks/survey.yml sets `survey`, and tasks/decide.yml sets `wanted`, the fingerprint of hall_folder.
node: "{{ survey.stdout | from_yaml }}"
stopped: "{{ node.state in ['inactive', 'failed'] }}"
ready: "{{ node.state == 'active' and node.status == 'ready' }}"
outdated: "{{ node.running.version | default('') != wanted.version or node.running.started != wanted.started }}"
readdressed: "{{ step != 'start' and node.running.addresses | default(wanted.addresses) != wanted.addresses }}"
settled: "{{ ready and (node.running == wanted or camera and step == 'keep') }}"
package: "{{ packages | realpath }}/kestrel_{{ wanted.version }}_{{ node.architecture }}.deb"

# Prints YAML. `running` is the fingerprint of the process, and `installed` that of the program and folder on the disk.
survey_script: |
  echo "architecture: $(dpkg --print-architecture)"
  echo "state: $(systemctl is-active {{ unit }})"
  echo "status: '$(systemctl show --value --property StatusText {{ unit }} | sed "s/'/''/g")'"
  echo "empty: $([ -z "$(ls -A {{ folder }}/data)" ] && echo true || echo false)"
  echo "running: $(cat /run/{{ unit | replace('@', '-') }}/fingerprint.json || echo {})"
  echo "installed: $(runuser -u {{ user }} -- /usr/bin/kestrel fingerprint --dir {{ folder }} || echo {})"

run_again: Mend that and run the playbook again, which goes on from here.
